# G9, sequel: the first message took 34 s on an honest path of 2.4 s (fixed up to some 3 s)

**Found by** a tester of the transport.

## How it showed

Four honest links of 8 Mbit/s have a round trip of 600 ms each. With real processes the first message came after 34.6 s, in three runs of three. The simulator gives 34 s too, if the real stream runs at the ends.

## Cause

The dials took 6 s, one after another, so the fast router's credit ran out as its first data set out. A cold ladder then had 12 s. It allows each link 20 ms, and spent them all on strikes.
Spreading took 12 s more to open its window to the first batch, which had 256 KB, and nothing of which is output before all has come.

The ladder's turn is skipped only where its ceiling cannot fit the path. And a path that has turned slow keeps its old, quick round trip for 20 s.

## Fix

Until spreading has had a turn, it comes straight after a router that has carried nothing, if the quickest answer of the last 6 s took over a second. Later rounds already kept the two from failing in a row on such a path.
Relays that make the answers slow only bring spreading 12 s sooner, once in each trouble.

The first message now takes 23.7 and 24.5 s with real processes, and 22 s simulated.

**Still open.** A path of 3.6 s takes 35 s and one of 4.2 s takes 40 (simulated), with no vain turn. The dials, the ends' greetings and the opening of the window take about three round trips each.

## Test

`the_first_message_crosses_four_links_of_600_ms_in_time` in `sim/tests/progress/links.rs`. The same with 900 ms is expected to fail.

## Cost

Where all answers take over a second, as they can on a crowded machine, a stream that cannot get started is spread before the ladder has been tried. No format changes.

**Attacked.** Four links of 600 ms at 2 Mbit/s gave the first message after 25 s. A gang that held acknowledgements back for 1.5 s from a cold start caused no gap of 2 s (one run each).
