# G9, sequel: the router's trials held up the first message over 200 relays for 90 s (now 30)

**Found by** the author of [the fix for extreme links](g9-extreme-links.md).

## How it showed

Over 200 honest relays in a row, at 0.25 Mbit/s, nothing was output for the first 86 to 90 s (simulated).

## Cause

The search may have a trial under way for every other link of the mesh. Here that put a hundred on the one path, each with a header of 3.5 KB. That train needed 23 s to cross, and spreading's beacon went behind it.
So spreading's first turn ended with no floor, and the router sent the next train.

## Fix

The trials under way on one path come to 400 hand-overs at most, which is two on this one (`router/search.rs`). A bound of two on any path slowed the search among throttles in `busy.rs`.
The first message now takes 30.1 s: the router's 8 s, 5 s for the ticket, and 17 s for one chunk, for which each relay waits in turn.

**Still open.** That is just over the 30 s that the tests allow. And each later turn of the router costs this path a gap of 37 s, its credit of 16 s and one crossing. The share is 42%.

## Test

`trials_do_not_queue_before_the_first_message_on_a_path_of_200_relays` in `sim/tests/progress/links.rs`. `a_path_of_200_relays_is_used` is still expected to fail.

## Cost

None was seen in the cases of promise 4. No format changes.

**Attacked.** On 40 relays in a row at 0.5 Mbit/s, one of them a black hole for 40 s, saving began 24, 25 and 47 s after it was healed (35 s before the fix). It later paused for 20 s or more, and on starved cores for over 30 s, as before the fix.
