# Lines with queues of one datagram get under a third (partly fixed)

**Found by** an independent test of the paths, on real processes.

## How it showed

Lines of 0.25 Mbit/s with short queues carried 19 to 24% of the path.

## Cause

Copies of short packets filled the line, long packets could never cross its queue, and overflows were learnt as the link's usual loss.

## Fix

A link [finds out that it is narrow](../waits.md#narrow-lines). It then cuts to what it has carried, grows slowly, gathers short frames and learns no loss behind a queue.

| real processes | before | after |
|---|---|---|
| from 60 to 160 s | 16 and 18% | 28 to 34% |
| from 150 to 450 s | 15 and 16% | 32, 34 and 36% |

**Still open.** That is no margin. In a turn of flooding the line is now seven eighths full, and the stream gets 40 to 45%: a chunk of 2,048 bytes takes 2,525, and each cumulative ACK 615.
The fast router gets about 30%, as its probes and reports have some 600 bytes each, and each change of layer costs ten seconds. Next: larger chunks and rarer statuses on slow paths.
Simulated lines of 0.5 to 1 Mbit/s that also lose 5% get 25 to 32%, much as before.

## Test

`the_narrowest_lines_keep_over_a_quarter_in_the_long_run` and `the_narrowest_lines_are_used_over_the_real_transports` in `sim/tests/progress/lines.rs`.
`tests/open_bugs/paths/narrow-lines-with-short-queues-leave-under-a-third.py` is still expected to fail, but now has lines of 125 kbit/s, where 15 meshes got 16 to 22%.
With [patience](../bad-links.md), 15 at 250 kbit/s got 31 to 39%, so the script showed the bug there only now and then. [A second reader](../changed-tests/counts-jitter-and-streams.md#links) has checked that change.
