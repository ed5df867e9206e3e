"""Ends a long call on which nothing comes. A gRPC proxy answers pings, even if the endpoint behind it is dead."""

import math
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

# A call with this header is never silent for more than a few seconds.
KEEPALIVES = (("scree-keepalive", "1"),)
_WAIT_MIN_S, _WAIT_MAX_S = 15, 480
_QUESTION_GAP_S = 1


class Silence:
    """On a narrow line one response takes longer than the wait. So the call is ended only once a question has been
    answered on its connection, which comes behind whatever is under way. Each silence also doubles the wait, until a
    keepalive has got through."""

    def __init__(self) -> None:
        #: It has cancelled the last call.
        self.has_fallen = False
        self._wait_s, self._ends_at = _WAIT_MIN_S, math.inf

    def watch(self, call: Any, is_answered: Callable[[], bool]) -> None:
        """The wait for its first response begins."""
        self.has_fallen, self._ends_at = False, time.monotonic() + self._wait_s
        is_over = threading.Event()
        if call.add_callback(is_over.set):
            arguments = [call, is_answered, is_over]
            threading.Thread(target=self._run, args=arguments, name="scree silence", daemon=True).start()

    def responses(self, call: Any) -> Iterator[Any]:
        """Passes over the keepalives. The time that the caller takes does not count."""
        for response in call:
            self._ends_at = math.inf
            if response.is_keepalive:
                self._wait_s = _WAIT_MIN_S
            else:
                yield response
            self._ends_at = time.monotonic() + self._wait_s

    def _run(self, call: Any, is_answered: Callable[[], bool], is_over: threading.Event) -> None:
        while not is_over.wait(min(_WAIT_MIN_S, max(_QUESTION_GAP_S, self._ends_at - time.monotonic()))):
            if time.monotonic() < (ends_at := self._ends_at):
                continue
            is_silent = is_answered() or time.monotonic() > ends_at + _WAIT_MAX_S
            if is_silent and ends_at == self._ends_at and not is_over.is_set():
                self.has_fallen, self._wait_s = True, min(2 * self._wait_s, _WAIT_MAX_S)
                call.cancel()
                return
