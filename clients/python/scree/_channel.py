"""The connection under both clients."""

import math
import os
import re
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from ipaddress import IPv4Address
from queue import SimpleQueue
from typing import Any
from urllib.parse import urlsplit

import grpc

from ._errors import Error, Refused, Unreachable
from ._exit import spare_at_exit
from ._forks import open_connections, renew_decoys
from ._leader import AnyCall, Leadership, await_connection, check_health
from ._silence import Silence
from ._tls import Tls, load_credentials

RETRY_GAP_S = 0.05
# The pause grows to this in a long outage. grpcio aborts the process at one in many thousands of a proxy's error pages.
_RETRY_GAP_MAX_S, _RETRY_SHARE = 1, 0.125
# A proxy answers pings, even if the endpoint behind it is silent.
_FIRST_CALL_WAIT_MAX_S = 10
# The longest message needs the last at 7 kbit/s.
_ANSWER_WAITS_S = (5, 10, 20, 40, 80)
_YOUNG_WAITS_MAX = 4
# Only the words of an error tell silence from a close: those of a ping, of the keepalive and of the kernel.
_SILENCE = re.compile("timeout|timed out", re.IGNORECASE)
_FORK_ADVICE = "close all clients before a fork, or use multiprocessing's spawn or forkserver"
# A closed client's threads may be in their longest pause.
_FORK_WAIT_MAX_S = 2 * _RETRY_GAP_MAX_S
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

    def __init__(self, address: str | Sequence[str], tls: Tls | None, *, sizes_window: bool):
        if any(connection.is_inherited() for connection in open_connections.copy()) and not _grpc_survives_forks():
            need = "grpcio 1.82 or later, with GRPC_ENABLE_FORK_SUPPORT left on"
            raise Error(f"a client was open when this process was forked, which needs {need}; or else {_FORK_ADVICE}")
        address = address if isinstance(address, str) else ",".join(address)
        self._wait_s, self._pid = _ANSWER_WAITS_S[0], os.getpid()
        self._failed_at = self._failing_since = -math.inf
        self._silence = Silence()
        try:
            targets = [_target(one, tls) for one in address.split(",")]
            credentials = load_credentials(tls) if tls else None
        except ValueError as error:
            raise Unreachable(f"cannot reach {address}: {error}") from None
        # A channel's wait is fixed, and it connects only when it is used.
        self._members = [
            {wait_s: _open(target, credentials, wait_s, sizes_window) for wait_s in _ANSWER_WAITS_S}
            for target in targets
        ]
        open_connections.add(self)
        open_watched = partial(_open, credentials=credentials, wait_s=self._wait_s, sizes_window=False)
        # For a reader's short calls, whose answers would otherwise wait behind a backlog of messages.
        self._controls = [open_watched(target) for target in targets]
        watched = {target: open_watched(target) for target in targets}
        self._leadership = Leadership([(target, watched[target]) for target in targets], open_watched)
        if outage := _find_outage(list(watched.values()) if len(targets) > 1 else [self.channel]):
            self.close()
            raise Unreachable(f"cannot reach {address}: {outage.details()}")

    @property
    def channel(self) -> grpc.Channel:
        return self._channel_to(self._leadership.leader, is_short=False)

    def _channel_to(self, member: int, is_short: bool) -> grpc.Channel:
        return self._controls[member] if is_short else self._members[member][self._wait_s]

    def is_inherited(self) -> bool:
        """A forked child has none of the parent's threads, and would wait for them and for their locks."""
        return os.getpid() != self._pid

    def refuse_if_inherited(self) -> None:
        if self.is_inherited():
            raise Error("this client works only in the process that made it: make a new one after a fork")

    def recover(self, *, is_short: bool = False) -> None:
        """Follows each failed call. The clients' own calls do not wait for a connection, since only one that fails is
        told what is in the way."""
        self._leadership.set_serving(False)
        if time.monotonic() - self._failed_at > _RETRY_GAP_MAX_S:
            self._failing_since = time.monotonic()
        outage_s = time.monotonic() - self._failing_since
        time.sleep(min(max(RETRY_GAP_S, _RETRY_SHARE * outage_s), _RETRY_GAP_MAX_S))
        self._failed_at = time.monotonic()
        self._leadership.await_leader()
        await_connection(self._channel_to(self._leadership.leader, is_short))

    def call(self, start: Callable[[grpc.Channel], AnyCall], *, is_short: bool = False) -> AnyCall:
        """Starts a call at the leader. It is cancelled once another member leads."""
        call = spare_at_exit(self._leadership.call(lambda member: start(self._channel_to(member, is_short))))
        if not is_short:
            renew_decoys()
        return call

    def prepare_short_calls(self) -> None:
        """Opens their connection, or keeps it open. A new lease passes on unless it is renewed soon."""
        with suppress(ValueError):  # The channel has been closed.
            check_health(self._channel_to(self._leadership.leader, is_short=True), _FIRST_CALL_WAIT_MAX_S)

    def explain(self, error: grpc.RpcError) -> str:
        words = "it has fallen silent" if self._silence.has_fallen else error.details()
        return self._leadership.vacancy() or words or ""

    @contextmanager
    def watch(self, call: grpc.Call) -> Iterator[Iterator[Any]]:
        """Gives the responses of a call that has asked for `KEEPALIVES`, and cancels it at the end of the block."""
        self._silence.watch(call, partial(_is_answered, self.channel))
        try:
            call.initial_metadata()
            answered = time.monotonic()
            self._leadership.set_serving(call.is_active())
            yield self._silence.responses(call)
        except grpc.RpcError as error:
            is_young = time.monotonic() - answered < _YOUNG_WAITS_MAX * self._wait_s
            may_be_narrow = is_young and _SILENCE.search(error.details() or "")
            self._wait_s = min(2 * self._wait_s, _ANSWER_WAITS_S[-1]) if may_be_narrow else _ANSWER_WAITS_S[0]
            raise
        finally:
            call.cancel()

    def close(self) -> None:
        self._leadership.close()
        for channels in self._members:
            for channel in channels.values():
                channel.close()
        for channel in self._controls:
            channel.close()
        open_connections.discard(self)


def _await_closed_clients() -> None:
    """`close` does not wait for a client's threads, and a child cannot use grpcio if one was in there at the fork."""
    if not open_connections:
        deadline = time.monotonic() + _FORK_WAIT_MAX_S
        for thread in threading.enumerate():
            if thread.name.startswith("scree ") and thread.is_alive() and thread is not threading.current_thread():
                thread.join(max(0, deadline - time.monotonic()))


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_await_closed_clients)


def _find_outage(channels: list[grpc.Channel], tries: int = 3) -> grpc.Call | None:
    """`None` as soon as any of them answers."""
    done: SimpleQueue[Any] = SimpleQueue()
    calls = [check_health(channel, _FIRST_CALL_WAIT_MAX_S) for channel in channels]
    for call in calls:
        if not call.add_callback(partial(done.put, call)):
            done.put(call)
    # A proxy may refuse this call and pass the others.
    if any(done.get().code() in {grpc.StatusCode.OK, *_REFUSALS} for _ in calls):
        return None
    # Now and then grpcio loses the HTTP status of an error page.
    is_unclear = any(call.code() == grpc.StatusCode.UNKNOWN for call in calls)
    return _find_outage(channels, tries - 1) if is_unclear and tries > 1 else calls[-1]


def _is_answered(channel: grpc.Channel) -> bool:
    try:
        return check_health(channel, _ANSWER_WAITS_S[0]).code() != grpc.StatusCode.DEADLINE_EXCEEDED
    except ValueError:  # The channel has been closed.
        return False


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
        raise ValueError(f"an address is HOST:PORT, such as {examples}; list a group's with commas") from None
    if url.scheme == "https" and not tls:
        raise ValueError("https needs TLS: give an authority, a certificate and a key")
    return f"[{url.hostname}]:{port}" if ":" in url.hostname else f"{url.hostname}:{port}"


def _open(target: str, credentials: grpc.ChannelCredentials | None, wait_s: int, sizes_window: bool) -> grpc.Channel:
    waits = {"grpc.keepalive_timeout_ms": 1000 * wait_s, "grpc.http2.ping_timeout_ms": 1000 * wait_s}
    options = [*_OPTIONS.items(), *waits.items(), ("grpc.http2.bdp_probe", int(sizes_window))]
    name = f"dns:///{target}"
    return grpc.secure_channel(name, credentials, options) if credentials else grpc.insecure_channel(name, options)


def raise_unless_transient(error: grpc.RpcError) -> None:
    if error.code() == grpc.StatusCode.UNIMPLEMENTED and not error.details():
        raise Refused("UNIMPLEMENTED", "it has no such call, so this may be the other endpoint") from None
    if error.code() in _REFUSALS:
        raise Refused(error.code().name, error.details() or "") from None
