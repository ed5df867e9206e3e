# T2: drills that failed (partly open)

## How it showed

Five of the 35 drills failed, and three more on busy cores.

## Cause

Two sieges looked for words that the log no longer had, and two `twins` drills expected a twin at another address to get in. `shown-not-saved` and those on busy cores waited in vain
for a refill, because of [G3](g3-slow-router.md), [S2](s2-refill-holds-up-stream.md) and [W6](w6-early-pruning.md). Nothing ran the drills, so nobody saw that.

## Fix

The stale drills were [changed](../changed-tests.md), and those three bugs mended.

**Open.** `shown-not-saved` gets much further, and has still missed its 90 s for two copies. Over 80 Mbit/s with a round trip of 600 ms, live messages and refill together
kept to 24% of the path. The cause was not traced, and the simulator gives 46%. In the same drill a sender that restarts with a backlog offers its link more than a connection may queue, and so cuts it off
a few times. CI does not run the drills yet.

## Test

The drills; [the promises](../../docs/promises.md) have their latest results. `a_sender_that_restarts_with_a_backlog_does_not_cut_off_a_long_link` in `sim/tests/progress/links.rs` is expected to fail.
No test that is free of timing shows the 24%.

## Cost

None.
