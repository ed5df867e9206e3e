"""Puts off the handlers of signals during a fork.

Python would run them inside the fork's hooks, where it drops what they raise, and where no call can begin.
"""

import signal
import threading
from collections.abc import Callable
from typing import Any

# The fork has returned by then.
_DELAY_S = 0.005


class Deferral:
    """Only the main thread runs handlers, so it does nothing on any other."""

    def __init__(self) -> None:
        self._handlers: dict[int, Callable[..., Any]] = {}
        self._pending: set[int] = set()
        self._thread: int | None = None

    def begin(self) -> None:
        if threading.current_thread() is threading.main_thread():
            self._thread = threading.get_ident()
            for number in signal.valid_signals():
                if callable(handler := signal.getsignal(number)):
                    self._handlers[number] = handler
                    signal.signal(number, lambda number, _: self._pending.add(number))

    def end(self, *, is_child: bool) -> None:
        if is_child or self._thread == threading.get_ident():
            while self._handlers:
                signal.signal(*self._handlers.popitem())
            pending, self._pending = self._pending, set()
            for number in () if is_child else pending:
                threading.Timer(_DELAY_S, signal.pthread_kill, [self._thread, number]).start()
