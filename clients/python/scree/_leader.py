"""Follows the leader of a group, by what each member says of itself.

Each is heard on a connection of its own, so that no claim waits behind data. The leader is spared that one while it
has the client's calls and nobody else claims to lead, since it has room for only so many.
"""

import os
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import TypeVar
from weakref import WeakSet

import grpc

from ._exit import spare_at_exit
from ._forks import renew_decoys

AnyCall = TypeVar("AnyCall", bound=grpc.Call)

# `grpc.health.v1` says SERVING for this name while a member leads, even if it cannot serve yet. These are the request
# and that answer, which spares programs a package for two fields.
_QUESTION, _LEADS = b"\x0a\x0fscree.v1.Leader", b"\x08\x01"
# UNKNOWN, from a single endpoint that the far end has not admitted. It may be retired, so any other goes first.
_MAY_LEAD = b""
# An election is over long before this. A call then fails, so that its client can say what is in the way.
_LEADER_WAIT_MAX_S = 3
# A member that has restarted may be handed the lead as soon as it has caught up.
_REDIAL_GAP_S = 0.1
_RECONNECT_WAIT_MAX_S = 1
_UNHEARD = "it does not answer"
_FORK_WAIT_MAX_S = 2


@dataclass
class _Claim:
    address: str
    #: `None` while the member is spared.
    channel: grpc.Channel | None
    #: It outlasts a lost connection, so that a leader which wakes from a pause does not pass for the newest.
    leads_since: float | None = None
    #: Why the member cannot be heard.
    failure: str | None = _UNHEARD
    is_serving: bool = False
    is_last_resort: bool = False


class Leadership:
    """Owns the channels that it is given. A lone endpoint leads without being asked."""

    def __init__(self, members: list[tuple[str, grpc.Channel]], reopen: Callable[[str], grpc.Channel]):
        #: The index of the member that leads, or that last did.
        self.leader = 0
        self._claims, self._reopen = [_Claim(*member) for member in members], reopen
        self._calls: WeakSet[grpc.Call] = WeakSet()
        self._changed, self._is_closed = threading.Condition(), False
        self._is_led = len(members) == 1
        self._listeners: WeakSet[threading.Thread] = WeakSet()
        self._forks = 0
        if not self._is_led:
            _following.add(self)
        for claim in () if self._is_led else self._claims:
            self._start_listening(claim)

    def call(self, start: Callable[[int], AnyCall]) -> AnyCall:
        """The call is cancelled once another member leads. One that is paused, or has lost power, cannot end it."""
        with self._changed:
            call = start(self.leader)
            self._calls.add(call)
            return call

    def set_serving(self, is_serving: bool) -> None:
        """Whether the leader has taken the latest call, or that has failed."""
        with self._changed:
            for index, claim in enumerate(self._claims):
                claim.is_serving = is_serving and index == self.leader
                if not claim.is_serving and not claim.channel:
                    claim.failure = _UNHEARD
            self._review()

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
            if claim.channel:
                claim.channel.close()

    def begin_fork(self) -> list[threading.Thread]:
        """Stops listening, and gives the threads that are to end."""
        with self._changed:
            self._forks += 1
            for claim in self._claims:
                if channel := claim.channel:
                    claim.channel = None
                    channel.close()
            return list(self._listeners)

    def end_fork(self) -> None:
        with self._changed:
            self._forks = max(0, self._forks - 1)
            self._review()

    def _start_listening(self, claim: _Claim) -> None:
        listener = threading.Thread(target=self._listen, args=[claim, claim.channel], name="scree leader", daemon=True)
        listener.start()
        self._listeners.add(listener)

    def _listen(self, claim: _Claim, channel: grpc.Channel) -> None:
        def note(leads_since: float | None, failure: str | None, is_last_resort: bool = False) -> None:
            with self._changed:
                if claim.channel is channel:
                    claim.leads_since, claim.failure, claim.is_last_resort = leads_since, failure, is_last_resort
                    self._review()

        with suppress(ValueError):  # The channel has been closed.
            watch: grpc.UnaryStreamMultiCallable[bytes, bytes]
            watch = channel.unary_stream("/grpc.health.v1.Health/Watch")
            while not self._is_closed and claim.channel is channel:
                try:
                    answers = spare_at_exit(watch(_QUESTION))
                    renew_decoys()
                    for answer in answers:
                        note(
                            (claim.leads_since or time.monotonic()) if answer == _LEADS else None,
                            None,
                            answer == _MAY_LEAD,
                        )
                    note(claim.leads_since, "it ended the call")
                except grpc.RpcError as error:
                    note(claim.leads_since, error.details() or error.code().name)
                if claim.channel is channel:
                    time.sleep(_REDIAL_GAP_S)
                    await_connection(channel)

    def _review(self) -> None:
        """Follows each change, under the lock."""
        if self._is_closed or len(self._claims) == 1:
            return
        heard = [(it.leads_since, index) for index, it in enumerate(self._claims) if it.leads_since and not it.failure]
        last_resorts = [
            (float(index == self.leader), index) for index, it in enumerate(self._claims) if it.is_last_resort
        ]
        self._is_led = bool(heard or (last_resorts and all(it.failure != _UNHEARD for it in self._claims)))
        if self._is_led and (newest := max(heard or last_resorts)[1]) != self.leader:
            self.leader = newest
            for call in list(self._calls):
                call.cancel()
        for index, claim in enumerate(self._claims):
            is_spared = claim.is_serving and len(heard) == 1 and index == self.leader
            if is_spared and (channel := claim.channel):
                claim.channel = None
                channel.close()
            elif not is_spared and not claim.channel and not self._forks:
                claim.channel = self._reopen(claim.address)
                self._start_listening(claim)
        self._changed.notify_all()


_following: WeakSet[Leadership] = WeakSet()


def _before_fork() -> None:
    """A child aborts in grpcio if several of its parent's threads were waiting in there."""
    for listener in [listener for leadership in list(_following) for listener in leadership.begin_fork()]:
        listener.join(_FORK_WAIT_MAX_S)


def _after_fork() -> None:
    for leadership in list(_following):
        leadership.end_fork()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_before_fork, after_in_parent=_after_fork, after_in_child=_following.clear)


def check_health(channel: grpc.Channel, wait_s: float, *, wait_for_ready: bool = False) -> grpc.Call:
    """Only begins the call."""
    check: grpc.UnaryUnaryMultiCallable[bytes, bytes] = channel.unary_unary("/grpc.health.v1.Health/Check")
    return spare_at_exit(check.future(b"", wait_s, wait_for_ready=wait_for_ready))


def await_connection(channel: grpc.Channel) -> None:
    """In many versions of grpcio a new connection gets nowhere unless a call waits for it."""
    with suppress(ValueError):  # The channel has been closed.
        check_health(channel, _RECONNECT_WAIT_MAX_S, wait_for_ready=True).code()
