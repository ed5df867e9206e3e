"""What the clients raise."""


class Error(Exception):
    """Trying again will not help."""


class Unreachable(Error):
    """The first connection failed. Later ones are retried for ever."""


class Refused(Error):
    """The endpoint said no. `code` is the name of its gRPC status, or of its reason for refusing."""

    def __init__(self, code: str, detail: str):
        super().__init__(f"{code}: {detail}")
        self.code, self._detail = code, detail

    def __reduce__(self) -> tuple[type["Refused"], tuple[str, str]]:
        """A pool of processes hangs on an exception that it cannot unpickle."""
        return type(self), (self.code, self._detail)


class Displaced(Refused):
    """Another exclusive reader has taken over, so a confirmation was refused. This reader may go on as a standby."""
