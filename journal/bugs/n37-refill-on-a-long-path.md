# N37: live messages cut a refill on a long path to a tenth

It came with [the fix for S2](s2-refill-holds-up-stream.md), and was never released.

## How it showed

A tester of that fix found it, with real processes and a round trip of 3.2 s. Beside 20 small live messages a second, the refill got 7 to 9 MB in 150 s, against 84 to 101 without them.

## Cause

The port recalled a refill if more was under way than the path delivers in 3 s. On a path that long, that much always is. Each recall sent it all again, and began with 16 KiB.

## Fix

The port counts in round trips where those are longer than its half second (`Narrowing` in `mesh/bulk.rs`).

## Test

`live_messages_do_not_slow_a_backfill_on_a_long_path` in `sim/tests/progress/backfills.rs`, with a round trip of 5 s. In eight of those it got under 1 MB without the fix, and 38 MB with it.
The tester's case now refills all 101 MB in about 70 s.

## Cost

Where a long path does narrow, the recall takes three round trips. Relays that lengthen the round trip can put it off in the same way.

**Attacked.** The tester's case passes, with 101 MB. But where the round trip grew to 3.2 s while the sender kept running, the refill got under 5 MB in its first 100 s (3 of 3), and only then picked up. Without live messages it had all 101 MB in 80 s.
The round trip that the recall counted in was the turns', which only an answer to a flood raises.

It now has its own. Any answer lowers that, and one to a packet that left before any bulk was under way sets it. `live_messages_do_not_slow_a_backfill_on_a_path_that_has_become_long` got 1.5 MB in the refill's first 40 s without that, and demands 20.
The tester's second case now has all 101 MB after 90 s.
A path that becomes long in the midst of a refill still costs one recall.

**Attacked.** The finder's script passed once. It had 4 MB after 40 s, 24 MB after 50 s and all 101 MB after about 100 s.
