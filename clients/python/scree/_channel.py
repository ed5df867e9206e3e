"""The connection under both clients."""

import re
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import grpc

RETRY_GAP_S = 0.05
# In many versions of grpcio a new connection gets nowhere unless a call is waiting for it.
CALL_OPTIONS = {"wait_for_ready": True}
# The longest message needs the last at 7 kbit/s.
_ANSWER_WAITS_S = (5, 10, 20, 40, 80)
_YOUNG_WAITS_MAX = 4
# Only the words of an error tell silence from a close: those of a ping, of the keepalive and of the kernel.
_SILENCE = re.compile("timeout|timed out", re.IGNORECASE)
_OPTIONS = {
    "grpc.keepalive_time_ms": 2000,
    "grpc.http2.max_pings_without_data": 0,
    # By default the pause between attempts grows to two minutes.
    "grpc.initial_reconnect_backoff_ms": 100,
    "grpc.max_reconnect_backoff_ms": 500,
    "grpc.use_local_subchannel_pool": 1,
}
# The call failed for want of an endpoint, rather than because the endpoint said no.
_TRANSIENT = {grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.UNKNOWN, grpc.StatusCode.CANCELLED, grpc.StatusCode.INTERNAL}


class Error(Exception):
    """Trying again will not help."""


class Unreachable(Error):
    """The first connection failed. Later ones are retried for ever."""


class Refused(Error):
    """The endpoint said no. `code` is the name of its gRPC status, or of its reason for refusing."""

    def __init__(self, code: str, detail: str):
        super().__init__(f"{code}: {detail}")
        self.code = code


@dataclass(frozen=True)
class Tls:
    """Paths of PEM files: the authority that signed the endpoint's certificate, and this client's own pair."""

    ca: str | Path
    certificate: str | Path
    key: str | Path


class Connection:
    """Makes one call, so that a wrong address or certificate is reported at once and with its cause.

    An endpoint that has lost power closes nothing, so an unanswered ping has to end the connection. On a narrow line
    the ping waits behind the data, so a call that ends that way soon after it was answered doubles the next one's wait.
    A reader on a long line needs a wide window, and more pings to size it.
    """

    def __init__(self, address: str, tls: Tls | None, *, sizes_window: bool):
        self._wait_s = _ANSWER_WAITS_S[0]
        # A channel's wait is fixed, and it connects only when it is used.
        self._channels = {wait_s: _open(address, tls, wait_s, sizes_window) for wait_s in _ANSWER_WAITS_S}
        try:
            self.channel.unary_unary("/grpc.health.v1.Health/Check")(b"", timeout=self._wait_s)
        except grpc.RpcError as error:
            self.close()
            raise Unreachable(f"cannot reach {address}: {error.details()}") from None

    @property
    def channel(self) -> grpc.Channel:
        return self._channels[self._wait_s]

    @contextmanager
    def watch(self, call: grpc.Call) -> Iterator[None]:
        """Cancels the call at the end of the block."""
        try:
            call.initial_metadata()
            answered = time.monotonic()
            yield
        except grpc.RpcError as error:
            is_young = time.monotonic() - answered < _YOUNG_WAITS_MAX * self._wait_s
            may_be_narrow = is_young and _SILENCE.search(error.details() or "")
            self._wait_s = min(2 * self._wait_s, _ANSWER_WAITS_S[-1]) if may_be_narrow else _ANSWER_WAITS_S[0]
            raise
        finally:
            call.cancel()

    def close(self) -> None:
        for channel in self._channels.values():
            channel.close()


def _open(address: str, tls: Tls | None, wait_s: int, sizes_window: bool) -> grpc.Channel:
    waits = {"grpc.keepalive_timeout_ms": 1000 * wait_s, "grpc.http2.ping_timeout_ms": 1000 * wait_s}
    options = [*_OPTIONS.items(), *waits.items(), ("grpc.http2.bdp_probe", int(sizes_window))]
    if not tls:
        return grpc.insecure_channel(address, options)
    ca, key, certificate = (Path(path).read_bytes() for path in (tls.ca, tls.key, tls.certificate))
    return grpc.secure_channel(address, grpc.ssl_channel_credentials(ca, key, certificate), options)


def raise_unless_transient(error: grpc.RpcError) -> None:
    if error.code() == grpc.StatusCode.UNIMPLEMENTED:
        raise Refused("UNIMPLEMENTED", "it has no such call, so this may be the other endpoint") from None
    if error.code() not in _TRANSIENT:
        raise Refused(error.code().name, error.details()) from None
