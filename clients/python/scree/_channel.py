"""The connection under both clients."""

from dataclasses import dataclass
from pathlib import Path

import grpc

RETRY_GAP_S = 0.05
# In many versions of grpcio a new connection gets nowhere unless a call is waiting for it.
CALL_OPTIONS = {"wait_for_ready": True}
_ANSWER_WAIT_MAX_S = 5
_OPTIONS = {
    # An endpoint that has lost power closes nothing, so an unanswered ping has to end the connection.
    "grpc.keepalive_time_ms": 2000,
    "grpc.keepalive_timeout_ms": 1000 * _ANSWER_WAIT_MAX_S,
    "grpc.http2.ping_timeout_ms": 1000 * _ANSWER_WAIT_MAX_S,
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


def connect(address: str, tls: Tls | None, *, sizes_window: bool) -> grpc.Channel:
    """Makes one call, so that a wrong address or certificate is reported at once and with its cause.

    A reader on a long line needs a wide window. The pings that size it wait behind the data, and on a narrow line end
    the connection every few seconds, which a reader outlasts because each call's first responses are small.
    """
    options = [*_OPTIONS.items(), ("grpc.http2.bdp_probe", int(sizes_window))]
    if tls:
        ca, key, certificate = (Path(path).read_bytes() for path in (tls.ca, tls.key, tls.certificate))
        channel = grpc.secure_channel(address, grpc.ssl_channel_credentials(ca, key, certificate), options)
    else:
        channel = grpc.insecure_channel(address, options)
    try:
        channel.unary_unary("/grpc.health.v1.Health/Check")(b"", timeout=_ANSWER_WAIT_MAX_S)
    except grpc.RpcError as error:
        channel.close()
        raise Unreachable(f"cannot reach {address}: {error.details()}") from None
    return channel


def raise_unless_transient(error: grpc.RpcError) -> None:
    if error.code() == grpc.StatusCode.UNIMPLEMENTED:
        raise Refused("UNIMPLEMENTED", "it has no such call, so this may be the other endpoint") from None
    if error.code() not in _TRANSIENT:
        raise Refused(error.code().name, error.details()) from None
