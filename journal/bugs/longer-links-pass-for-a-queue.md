# Links that had become longer passed for a queue

**Found by** an independent check of [several streams](../bulk-among-stalls.md#what-stands-in-the-way-a-link-that-becomes-longer).

**How it showed.** After all of an end's links had become 18 ms longer, bulk got 35 to 61% of the line until a restart. In the simulator a live stream got as little.

**Cause.** A link goes by its shortest round trip ever, so every ping seemed to wait. The gauge took that as standing after some seconds of cuts, unlearnt it near the peak, and began again.

**Fix.** If every round of pings has shown a full line's queue for 10 s, and a quarter of them were within 2 ms of the least, that least is taken off all later pings. A quicker ping lowers it at once.
It takes 4 Mbit/s, since the gauge cuts to no less than 1, and on a narrower line a true queue can stand. Letting each link's shortest round trip age would change every mesh, and learn a full link's own queue.

| Simulated share of the line | Before | Now | Links that were always that long |
|---|---|---|---|
| Bulk at 40 Mbit/s, three seeds | 42-46% | 86% | |
| Bulk at 100, in each 5 s from 15 s after the change, two seeds | 35-65% | 88-89% | 88-89% |
| A live stream there | 28-88% | 87-89% | 89% |

**Tests.** `links_that_have_all_become_longer_are_filled_again` in `sim/tests/gauging.rs`, and those of `router/floor.rs`. The outside check was not played again on real processes.

**What remains.** The first 10 s are as slow as before. So are links whose least wait in a round varies by over 2 ms. A steady queue of other traffic on the line is also taken for length.
