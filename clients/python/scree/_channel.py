"""The connection under both clients."""

import os
import re
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from ipaddress import IPv4Address
from typing import ClassVar
from urllib.parse import urlsplit

import grpc

from ._errors import Error, Refused, Unreachable
from ._tls import Tls, load_credentials

RETRY_GAP_S = 0.05
# A proxy answers pings, even if the endpoint behind it is silent.
_FIRST_CALL_WAIT_MAX_S = 10
_RECONNECT_WAIT_MAX_S = 1
# The longest message needs the last at 7 kbit/s.
_ANSWER_WAITS_S = (5, 10, 20, 40, 80)
_YOUNG_WAITS_MAX = 4
# Only the words of an error tell silence from a close: those of a ping, of the keepalive and of the kernel.
_SILENCE = re.compile("timeout|timed out", re.IGNORECASE)
_FORK_ADVICE = "close all clients before a fork, or use multiprocessing's spawn or forkserver"
_OPTIONS = {
    "grpc.keepalive_time_ms": 2000,
    "grpc.http2.max_pings_without_data": 0,
    # By default the pause between attempts grows to two minutes.
    "grpc.initial_reconnect_backoff_ms": 100,
    "grpc.max_reconnect_backoff_ms": 500,
    "grpc.use_local_subchannel_pool": 1,
    # By default a name that has moved is looked up again only after 30 s.
    "grpc.dns_min_time_between_resolutions_ms": 500,
    # `http_proxy` and its kin are set for the web, and must not divert the stream.
    "grpc.enable_http_proxy": 0,
}
# Somebody said no. With any other code the call failed for want of an endpoint.
_REFUSALS = {
    grpc.StatusCode.INVALID_ARGUMENT,
    grpc.StatusCode.NOT_FOUND,
    grpc.StatusCode.ALREADY_EXISTS,
    grpc.StatusCode.PERMISSION_DENIED,
    grpc.StatusCode.FAILED_PRECONDITION,
    grpc.StatusCode.OUT_OF_RANGE,
    grpc.StatusCode.UNIMPLEMENTED,
    grpc.StatusCode.DATA_LOSS,
    grpc.StatusCode.UNAUTHENTICATED,
}


class Connection:
    """Makes one call, so that a wrong address or certificate is reported at once and with its cause.

    An endpoint that has lost power closes nothing, so an unanswered ping has to end the connection. On a narrow line
    the ping waits behind the data, so a call that ends that way soon after it was answered doubles the next one's wait.
    A reader on a long line needs a wide window, and more pings to size it.
    """

    _unclosed: ClassVar[set["Connection"]] = set()

    def __init__(self, address: str, tls: Tls | None, *, sizes_window: bool):
        if any(connection.is_inherited() for connection in self._unclosed.copy()) and not _grpc_survives_forks():
            need = "grpcio 1.82 or later, with GRPC_ENABLE_FORK_SUPPORT left on"
            raise Error(f"a client was open when this process was forked, which needs {need}; or else {_FORK_ADVICE}")
        self._wait_s, self._pid = _ANSWER_WAITS_S[0], os.getpid()
        try:
            target, credentials = _target(address, tls), load_credentials(tls) if tls else None
        except ValueError as error:
            raise Unreachable(f"cannot reach {address}: {error}") from None
        # A channel's wait is fixed, and it connects only when it is used.
        self._channels = {wait_s: _open(target, credentials, wait_s, sizes_window) for wait_s in _ANSWER_WAITS_S}
        self._unclosed.add(self)
        if outage := self._find_outage():
            self.close()
            raise Unreachable(f"cannot reach {address}: {outage.details()}")

    @property
    def channel(self) -> grpc.Channel:
        return self._channels[self._wait_s]

    def is_inherited(self) -> bool:
        """A forked child has none of the parent's threads, and would wait for them and for their locks."""
        return os.getpid() != self._pid

    def refuse_if_inherited(self) -> None:
        if self.is_inherited():
            raise Error("this client works only in the process that made it: make a new one after a fork")

    def recover(self) -> None:
        """Follows each failed call. In many versions of grpcio a new connection gets nowhere unless a call waits for
        it. The clients' own calls do not, since only one that fails is told what is in the way."""
        time.sleep(RETRY_GAP_S)
        with suppress(grpc.RpcError, ValueError):  # The latter is for a channel that has been closed.
            self._check_health(_RECONNECT_WAIT_MAX_S, wait_for_ready=True)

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
        self._unclosed.discard(self)

    def _find_outage(self, tries: int = 3) -> grpc.RpcError | None:
        try:
            self._check_health(_FIRST_CALL_WAIT_MAX_S, wait_for_ready=False)
        except grpc.RpcError as error:
            # Now and then grpcio loses the HTTP status of an error page.
            if error.code() == grpc.StatusCode.UNKNOWN and tries > 1:
                return self._find_outage(tries - 1)
            # A proxy may refuse this call and pass the others.
            return None if error.code() in _REFUSALS else error
        return None

    def _check_health(self, timeout_s: float, *, wait_for_ready: bool) -> None:
        check: grpc.UnaryUnaryMultiCallable[bytes, bytes] = self.channel.unary_unary("/grpc.health.v1.Health/Check")
        check(b"", timeout_s, wait_for_ready=wait_for_ready)


def _grpc_survives_forks() -> bool:
    """Otherwise a child's own channels hang or crash. See journal/clients-and-proxies.md."""
    is_on = os.environ.get("GRPC_ENABLE_FORK_SUPPORT", "1").lower() in ("1", "true", "yes")
    return is_on and tuple(map(int, grpc.__version__.split(".")[:2])) >= (1, 82)


def _target(address: str, tls: Tls | None) -> str:
    """`address` is HOST:PORT, or a URL with no path."""
    try:
        url = urlsplit(address.strip() if "://" in address else f"//{address.strip()}")
        port = (443 if tls else 80) if url.scheme and url.port is None else url.port
        if url.scheme not in ("", "http", "https") or not url.hostname or port is None or url.path.strip("/"):
            raise ValueError
        # A resolver may take `010.0.0.1` for octal, and `10.0.12` for `10.0.0.12`.
        if url.hostname.rpartition(".")[2].isdigit() and ":" not in url.hostname:
            IPv4Address(url.hostname)
    except ValueError:
        examples = "10.0.0.1:7400, [fd00::1]:7400 or sender.example:7400"
        raise ValueError(f"an address is HOST:PORT, such as {examples}") from None
    if url.scheme == "https" and not tls:
        raise ValueError("https needs TLS: give an authority, a certificate and a key")
    return f"dns:///[{url.hostname}]:{port}" if ":" in url.hostname else f"dns:///{url.hostname}:{port}"


def _open(target: str, credentials: grpc.ChannelCredentials | None, wait_s: int, sizes_window: bool) -> grpc.Channel:
    waits = {"grpc.keepalive_timeout_ms": 1000 * wait_s, "grpc.http2.ping_timeout_ms": 1000 * wait_s}
    options = [*_OPTIONS.items(), *waits.items(), ("grpc.http2.bdp_probe", int(sizes_window))]
    return grpc.secure_channel(target, credentials, options) if credentials else grpc.insecure_channel(target, options)


def raise_unless_transient(error: grpc.RpcError) -> None:
    if error.code() == grpc.StatusCode.UNIMPLEMENTED and not error.details():
        raise Refused("UNIMPLEMENTED", "it has no such call, so this may be the other endpoint") from None
    if error.code() in _REFUSALS:
        raise Refused(error.code().name, error.details() or "") from None
