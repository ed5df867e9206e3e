# Overloaded streams made a group change its leaders again and again

**Found by** an independent test at the limits.

**How it showed.** Eight flooded streams between groups of three had elections all the time, with no fault.

**Cause.** A build that logged the reason for each election showed three, on two crowded cores.

- Each stream's log has threads and a timeout of its own. One that got no time for 0.1 to 0.3 s lost its leader, although the same process was heard in the others. The site's leader then claimed it back, so that cost two elections.
- A leader that the others had committed without for 0.25 s handed over each time. On busy cores that befalls every leader.
- A late stream counted as crawling by the messages of `main` alone, so long messages or other streams passed for a narrow link.

**Fix.** A member that is heard in any log is given 3 s in the others, by its followers and by its leader. One that is killed, paused or cut off is silent in all, so a failover takes no longer.
The patience for being overtaken doubles with each handover, up to 4 s. A leader whose link carries 13 MB/s, of whatever streams, does not crawl.

A longer timeout after repeated mistakes was not built, since it would slow a real failover for minutes.

| In a minute of that load, one run each, beside a load average of 250 | Before | After |
|---|---|---|
| Changes of the site's leader: sender, receiver | 2, 1 | 0, 1 |
| Further elections in the other seven streams | 11, 6 | 2, 1 |

In another pair of runs, at load averages of 330 and 470, each version changed the sender's site twice.

**Tests.** `nor_do_members_that_are_silent_only_in_this_log_unless_that_lasts` and the next in `testing/group-sim/tests/stories/timing.rs`, and one in `crates/endpoint/src/site/stranding.rs`.
No test plays the transport's count of the signs of life.

**Cost.** A log whose connections alone have failed is without a leader for 3 s.

**What remains.** Where cores are so short that under 13 MB/s get through, each member still gets its one try at the lead. A whole process that stalls for 0.3 s still loses it.
