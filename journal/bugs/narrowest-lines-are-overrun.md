# Lines with queues of one datagram get under a third (open)

**Found by** an independent test of the paths, on real processes.

## How it showed

Lines of 0.25 Mbit/s with short queues carried 19 to 24% of the path.

## Cause

By reading, the least window (`quic/window.rs`) is more than such a queue holds. No fix was tried. Next: at that floor, pace by the
delivered rate, one datagram at a time.

## Test

`tests/open_bugs/paths/narrow-lines-with-short-queues-leave-under-a-third.py` is expected to fail.
