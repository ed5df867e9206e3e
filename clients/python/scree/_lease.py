"""An exclusive reader's lease, which a thread renews until it is released or refused."""

import math
import threading
import time
from collections.abc import Callable

# It may go to a standby this long after it was last renewed.
LEASE_S = 1.5
_RENEWAL_GAP_S = 0.25


class Lease:
    """`renew` says whether it has succeeded, and raises once it never will."""

    def __init__(self, renew: Callable[[], bool]):
        # The grant may have been under way for any time, so only a renewal makes it certain.
        self._certain_until, self._is_over = -math.inf, False
        self._changed = threading.Condition()
        threading.Thread(target=self._run, args=[renew], name="scree lease", daemon=True).start()

    def is_running(self) -> bool:
        """Whether no standby can have taken over."""
        return time.monotonic() < self._certain_until

    def is_held(self) -> bool:
        """Waits for a renewal if it has run out, as it has after a pause of this process."""
        with self._changed:
            self._changed.wait_for(lambda: self.is_running() or self._is_over)
        return self.is_running()

    def release(self) -> None:
        with self._changed:
            self._is_over = True
            self._changed.notify_all()

    def _run(self, renew: Callable[[], bool]) -> None:
        try:
            while not self._is_over:
                sent_at = time.monotonic()
                if renew():
                    with self._changed:
                        self._certain_until = sent_at + LEASE_S
                        self._changed.notify_all()
                time.sleep(max(0, sent_at + _RENEWAL_GAP_S - time.monotonic()))
        except Exception:  # noqa: BLE001 - the read reports a refusal, and a closed channel has an exception of its own.
            self.release()
