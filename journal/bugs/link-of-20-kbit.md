# A link of 20 kbit/s is slow to start (partly fixed)

**Found by** an independent test of the paths, on real processes.

## How it showed

The first message took 58 to 102 s, and the stream then had 6 to 47% of the link. It depends on the machine's load.

## Cause

Traced on real processes. A handshake takes a second of this link, so overlapping dials and the router's first 40 KB overflow its queue, and it takes 20 to 40 s until a connection lasts.
The messages that were accepted meanwhile form one batch of 50 KB, and nothing of a batch is output until all has come, which takes another minute. After that, the headers of short packets took a third of the link.

## Fix

On [a narrow link](../waits.md#narrow-lines), short frames wait up to 750 ms for company. In the simulator the share from 60 to 300 s went from 25-50% to 40-48%. On real processes it is 25 to 48% once the first batches are through, which is no better than before.
Waiting 1.5 s was worse, at about 30%. So was a first window that opens step by step behind a long queue: at 32 kbit/s it gave gaps of up to 80 s, where they are 25.

**Still open.** The first message takes 40 to 100 s, and one gap of a minute or more follows. Next: batches whose size follows the path's rate. The proof covers no path under 48 kbit/s.

## Test

`tests/open_bugs/paths/link-of-20-kbit-carries-next-to-nothing.py` is still expected to fail. Its check of the share failed only in some runs, which a strict expected failure cannot bear. So it now also demands a first message within 30 s. Nobody else has checked that change.
