# A tunnel resets transfers on a slow line (partly fixed)

**Found by** an independent test of the manual.

**How it showed.** On 125 kbit/s, four transfers were reset within 11 s in every play.

**Cause.** On that line even a greeting takes a second to be saved, and a piece 1.3 to 2.7 s. The tunnel added three things to that:

- A piece that left upon a receipt bore the whole wait for that receipt as its age, although the next look would have forgiven it.
- The usual wait began at 0, so the first gaps passed for outages, and those count against the next 6 MiB.
- The first flight had 16 KiB, and the other connections' openings waited behind it.

**Fix.** Ages are settled before each piece. The usual wait begins as the mean of the first receipts, and an outage is three of those, up to half of `--max-delay`. A line whose usual wait is over a sixth of that starts from 4 KiB.

| Real processes, 40 s, on crowded cores | Plays with a reset |
|---|---|
| 250 kbit/s | 0 of 1 |
| 125 kbit/s | 1 of 3, after 26 s |
| 80 kbit/s | 3 of 3 |
| 1 Mbit/s with a `--max-delay` of 1 s | 2 of 2 |

**Still open.** The mesh itself paused for 3.5 s on 125 kbit/s, and the tunnel cannot tell that from an outage. A fixed budget of 2 KiB did not help, and a floor that followed the measured rate rose with the jitter.

**Test.** `a_line_that_is_slow_from_its_first_receipt...` in `budget.rs`. `tests/open_bugs/operator/tunnel-resets-transfers-on-a-busy-line.py` is still expected to fail, and now has 80 kbit/s.

**Cost.** On a path whose round trip is over a sixth of `--max-delay`, a transfer starts more slowly.
