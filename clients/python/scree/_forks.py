"""Keeps all threads out of grpcio during a fork.

Each channel with a call under way has a thread that waits in there. A child inherits grpcio's pointers into that thread's
stack, uses the memory again, and aborts. So a fork ends all calls, and holds up new ones. The connections stay open.
"""

import math
import os
import threading
import time
from collections.abc import Callable
from typing import TypeVar
from weakref import WeakSet

import grpc

from ._exit import spare_at_exit
from ._signals import Deferral

AnyCall = TypeVar("AnyCall", bound=grpc.Call)

# Once forks have kept calls from being answered for so long, which is half a lease, the next leaves them a rest.
_STARVATION_MAX_S, _REST_S = 0.75, 1
_END_WAIT_MAX_S = 2
# On a narrow line one message takes longer than a rest. After so long without progress, forks wait for the next call to
# make some. If even that takes too long, they leave it running, and the child takes its chance.
_STALL_MAX_S, _PROGRESS_WAIT_MAX_S = 3, 10


class _Calls:
    def __init__(self) -> None:
        self._signals = Deferral()
        self.forget()

    def forget(self) -> None:
        self._gate, self._is_used = threading.RLock(), False
        self._ends: dict[grpc.Call, threading.Event] = {}
        self._spared: dict[grpc.Call, float] = {}
        self._pollers: WeakSet[threading.Thread] = WeakSet()
        self._answered: WeakSet[object] = WeakSet()
        self._cut: WeakSet[object] = WeakSet()
        self._forked_at, self._starved_since = -math.inf, math.inf
        self._signals.end(is_child=True)

    def start(self, start: Callable[[], AnyCall]) -> AnyCall:
        """Every call begins here."""

        def note_end() -> None:
            # This runs on the thread that has waited for the call.
            self._pollers.add(threading.current_thread())
            self._ends.pop(call).set()

        with self._gate:
            call, self._is_used = spare_at_exit(start()), True
            self._ends[call] = threading.Event()
            if not call.add_callback(note_end):
                del self._ends[call]
            return call

    def spare(self, call: grpc.Call) -> None:
        self._spared[call] = time.monotonic() + _PROGRESS_WAIT_MAX_S

    def spare_no_longer(self, call: grpc.Call) -> None:
        self._spared.pop(call, None)

    def note_response(self, call: grpc.Call) -> None:
        self._answered.add(call)

    def was_cut(self, error: grpc.RpcError) -> bool:
        """Whether only a fork has ended that call. It is then to be made again at once."""
        return error in self._cut

    def begin_fork(self) -> None:
        if self._is_used:
            self._signals.begin()
        if time.monotonic() >= self._starved_since + _STARVATION_MAX_S:
            time.sleep(max(0, self._forked_at + _REST_S - time.monotonic()))
            self._starved_since = math.inf
        while any(call.is_active() and time.monotonic() < until for call, until in self._spared.copy().items()):
            time.sleep(0.01)
        self._gate.acquire()
        ends = {call: end for call, end in self._ends.copy().items() if call not in self._spared}
        active = [call for call in ends if call.is_active()]
        if any(call not in self._answered for call in active):
            self._starved_since = min(self._starved_since, time.monotonic())
        for call in active:
            self._cut.add(call)
            call.cancel()
        for end in ends.values():
            end.wait(_END_WAIT_MAX_S)
        for thread in threading.enumerate():
            if thread in self._pollers:
                thread.join(_END_WAIT_MAX_S)

    def end_fork(self) -> None:
        self._forked_at = time.monotonic()
        self._gate.release()
        self._signals.end(is_child=False)


class Headway:
    """Sees to it that one client's long calls get somewhere, however often forks cut them."""

    def __init__(self) -> None:
        self._cut_since = math.inf
        self._spared: grpc.Call | None = None

    def is_stalled(self) -> bool:
        return time.monotonic() >= self._cut_since + _STALL_MAX_S

    def note_call(self, call: grpc.Call) -> None:
        if self.is_stalled():
            self.note_progress()
            self._spared = call
            calls.spare(call)

    def note_cut(self) -> None:
        self._cut_since = min(self._cut_since, time.monotonic())

    def note_progress(self) -> None:
        if self._spared:
            calls.spare_no_longer(self._spared)
        self._cut_since, self._spared = math.inf, None


calls = _Calls()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=calls.begin_fork, after_in_parent=calls.end_fork, after_in_child=calls.forget)
