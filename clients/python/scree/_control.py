"""A reader's short calls. Each has a deadline, and a connection on which no messages wait."""

import math
import time
from collections.abc import Callable
from typing import Any

import grpc

from ._channel import RETRY_GAP_S, Connection, raise_unless_transient
from ._lease import LEASE_S
from ._message import is_sender_alive
from .scree_pb2 import ConfirmRequest, ConfirmResponse, Heartbeat, PollRequest, PollResponse

_CONFIRM = "/scree.v1.Receiver/Confirm", ConfirmRequest.SerializeToString, ConfirmResponse.FromString
_POLL = "/scree.v1.Receiver/Poll", PollRequest.SerializeToString, PollResponse.FromString
# The receiver itself gives up waiting for its disk sooner. A proxy answers pings, even if the receiver is silent.
_ANSWER_WAIT_MAX_S = 10
# A successor begins with what the displaced reader had in hand.
_SUCCESSOR_WAIT_MAX_S = 5
# The first may wait 1.5 s for the sender.
_HEARTBEAT_WAIT_MAX_S = 4


class Control:
    def __init__(self, connection: Connection):
        self._connection = connection

    def confirm(self, request: ConfirmRequest) -> bool:
        """Says whether a whole answer came. A displaced reader has nothing to report if its successor confirms that
        position."""
        try:
            return self._call(_CONFIRM, request, _ANSWER_WAIT_MAX_S) is not None
        except grpc.RpcError as error:
            if not (is_fenced(error) and request.fencing_token):
                raise
            deadline = time.monotonic() + _SUCCESSOR_WAIT_MAX_S
            while answer := self._poll(PollRequest(reader=request.reader), _ANSWER_WAIT_MAX_S):
                if answer.confirmed_through >= request.position:
                    return True
                if not answer.is_leased or time.monotonic() >= deadline:
                    raise
                time.sleep(RETRY_GAP_S)
            return False

    def renew(self, name: str, token: str) -> bool:
        """Says whether it has succeeded, and raises once it never will."""
        try:
            return self._call(_CONFIRM, ConfirmRequest(reader=name, fencing_token=token), LEASE_S) is not None
        except grpc.RpcError as error:
            if is_fenced(error):
                raise
            raise_unless_transient(error)
            self.recover()
            return False

    def heartbeat(self) -> Heartbeat | None:
        """Its age is as of now. `None` if none has come, or if only its own delay would turn it into an alarm."""
        asked_at = time.monotonic()
        try:
            answer = self._poll(PollRequest(heartbeat=True), _HEARTBEAT_WAIT_MAX_S)
        except grpc.RpcError as error:
            raise_unless_transient(error)
            self.recover()
            return None
        if answer is None or not answer.HasField("heartbeat"):
            return None
        heartbeat, was_alive = answer.heartbeat, is_sender_alive(answer.heartbeat)
        if heartbeat.HasField("sender_heard_ms_ago"):
            heartbeat.sender_heard_ms_ago += math.ceil(1000 * (time.monotonic() - asked_at))
        return heartbeat if is_sender_alive(heartbeat) == was_alive else None

    def recover(self) -> None:
        self._connection.recover(is_short=True)

    def _poll(self, request: PollRequest, wait_s: float) -> PollResponse | None:
        try:
            answer: PollResponse | None = self._call(_POLL, request, wait_s)
        except grpc.RpcError as error:
            if error.code() != grpc.StatusCode.UNIMPLEMENTED:
                raise
            # A receiver that is yet to be upgraded has nothing to tell. The read reports a wrong address.
            return PollResponse()
        return answer

    def _call(
        self, method: tuple[str, Callable[..., bytes], Callable[..., Any]], request: object, wait_s: float
    ) -> Any:
        """`None` unless a whole answer came."""
        call = self._connection.call(
            lambda channel: channel.unary_unary(*method).future(request, wait_s), is_short=True
        )
        try:
            return call.result()
        except grpc.FutureCancelledError:
            return None


def is_fenced(error: grpc.RpcError) -> bool:
    return error.code() == grpc.StatusCode.ABORTED
