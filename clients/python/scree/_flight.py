"""How many messages a producer sends beyond its bookmark.

A proxy may cut each call after so many bytes, as nginx does after 1 MB. A producer that resent everything at once would
be cut before any answer, again and again. So a cut without progress halves the number, and progress doubles it.
"""

import sys

# That many of the longest messages are within 1 MB.
_LIMIT_MIN = 8


class Flight:
    def __init__(self) -> None:
        self.limit = sys.maxsize
        # In this call, since the limit last grew.
        self._passed = 0

    def note_passed(self, count: int) -> None:
        self._passed += count
        if self._passed >= 2 * self.limit:
            self.limit, self._passed = 2 * self.limit, 0

    def note_cut(self, sent: int, passed: int) -> None:
        self._passed = 0
        if sent > _LIMIT_MIN and not passed:
            self.limit = max(_LIMIT_MIN, sent // 2)
