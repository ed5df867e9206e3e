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

AnyCall = TypeVar("AnyCall", bound=grpc.Call)

# Once forks have kept calls from being answered for so long, which is half a lease, the next leaves them a rest.
_STARVATION_MAX_S, _REST_S = 0.75, 1
_END_WAIT_MAX_S = 2


class _Calls:
    def __init__(self) -> None:
        self.forget()

    def forget(self) -> None:
        self._gate = threading.RLock()
        self._ends: dict[grpc.Call, threading.Event] = {}
        self._pollers: WeakSet[threading.Thread] = WeakSet()
        self._answered: WeakSet[object] = WeakSet()
        self._cut: WeakSet[object] = WeakSet()
        self._forked_at, self._starved_since = -math.inf, math.inf

    def start(self, start: Callable[[], AnyCall]) -> AnyCall:
        """Every call begins here."""

        def note_end() -> None:
            # This runs on the thread that has waited for the call.
            self._pollers.add(threading.current_thread())
            self._ends.pop(call).set()

        with self._gate:
            call = spare_at_exit(start())
            self._ends[call] = threading.Event()
            if not call.add_callback(note_end):
                del self._ends[call]
            return call

    def note_response(self, call: grpc.Call) -> None:
        self._answered.add(call)

    def was_cut(self, error: grpc.RpcError) -> bool:
        """Whether only a fork has ended that call. It is then to be made again at once."""
        return error in self._cut

    def begin_fork(self) -> None:
        if time.monotonic() >= self._starved_since + _STARVATION_MAX_S:
            time.sleep(max(0, self._forked_at + _REST_S - time.monotonic()))
            self._starved_since = math.inf
        self._gate.acquire()
        ends = self._ends.copy()
        active = [call for call in ends if call.is_active()]
        is_starving = any(call not in self._answered for call in active)
        self._starved_since = min(self._starved_since, time.monotonic()) if is_starving else math.inf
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


calls = _Calls()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=calls.begin_fork, after_in_parent=calls.end_fork, after_in_child=calls.forget)
