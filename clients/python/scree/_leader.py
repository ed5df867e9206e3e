"""Follows the leader of a group, by what each member says of itself."""

import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import TypeVar
from weakref import WeakSet

import grpc

AnyCall = TypeVar("AnyCall", bound=grpc.Call)

# `grpc.health.v1` says SERVING for this name while a member leads, even if it cannot serve yet. These are the request
# and that answer, which spares programs a package for two fields.
_QUESTION, _LEADS = b"\x0a\x0fscree.v1.Leader", b"\x08\x01"
# An election is over long before this. A call then fails, so that its client can say what is in the way.
_LEADER_WAIT_MAX_S = 3
# A member that has restarted may be handed the lead as soon as it has caught up.
_REDIAL_GAP_S = 0.1
_RECONNECT_WAIT_MAX_S = 1


@dataclass
class _Claim:
    address: str
    channel: grpc.Channel
    #: It outlasts a lost connection, so that a leader which wakes from a pause does not pass for the newest.
    leads_since: float | None = None
    #: Why the member cannot be heard.
    failure: str | None = "it does not answer"


class Leadership:
    """Owns the channels that it is given. A lone endpoint leads without being asked."""

    def __init__(self, members: list[tuple[str, grpc.Channel]]):
        #: The index of the member that leads, or that last did.
        self.leader = 0
        self._claims = [_Claim(*member) for member in members]
        self._calls: WeakSet[grpc.Call] = WeakSet()
        self._changed, self._is_closed = threading.Condition(), False
        self._is_led = len(members) == 1
        for claim in () if self._is_led else self._claims:
            threading.Thread(target=self._listen, args=[claim], name="scree leader", daemon=True).start()

    def call(self, start: Callable[[int], AnyCall]) -> AnyCall:
        """The call is cancelled once another member leads. One that is paused, or has lost power, cannot end it."""
        with self._changed:
            call = start(self.leader)
            self._calls.add(call)
            return call

    def await_leader(self) -> None:
        with self._changed:
            self._changed.wait_for(lambda: self._is_led or self._is_closed, _LEADER_WAIT_MAX_S)

    def vacancy(self) -> str | None:
        """What each member says, if none leads."""
        states = (f"{claim.address}: {claim.failure or 'it runs'}" for claim in self._claims)
        return None if self._is_led else f"no member leads ({'; '.join(states)})"

    def close(self) -> None:
        with self._changed:
            self._is_closed = True
            self._changed.notify_all()
        for claim in self._claims:
            claim.channel.close()

    def _listen(self, claim: _Claim) -> None:
        with suppress(ValueError):  # The channel has been closed.
            watch: grpc.UnaryStreamMultiCallable[bytes, bytes]
            watch = claim.channel.unary_stream("/grpc.health.v1.Health/Watch")
            while not self._is_closed:
                try:
                    for answer in watch(_QUESTION):
                        self._note(claim, (claim.leads_since or time.monotonic()) if answer == _LEADS else None, None)
                    self._note(claim, claim.leads_since, "it ended the call")
                except grpc.RpcError as error:
                    self._note(claim, claim.leads_since, error.details() or error.code().name)
                time.sleep(_REDIAL_GAP_S)
                await_connection(claim.channel)

    def _note(self, claim: _Claim, leads_since: float | None, failure: str | None) -> None:
        with self._changed:
            claim.leads_since, claim.failure = leads_since, failure
            heard = [
                (it.leads_since, index) for index, it in enumerate(self._claims) if it.leads_since and not it.failure
            ]
            self._is_led = bool(heard)
            if heard and (newest := max(heard)[1]) != self.leader:
                self.leader = newest
                for call in list(self._calls):
                    call.cancel()
            self._changed.notify_all()


def health_check(channel: grpc.Channel) -> "grpc.UnaryUnaryMultiCallable[bytes, bytes]":
    return channel.unary_unary("/grpc.health.v1.Health/Check")


def await_connection(channel: grpc.Channel) -> None:
    """In many versions of grpcio a new connection gets nowhere unless a call waits for it."""
    with suppress(grpc.RpcError, ValueError):  # The latter is for a channel that has been closed.
        health_check(channel)(b"", _RECONNECT_WAIT_MAX_S, wait_for_ready=True)
