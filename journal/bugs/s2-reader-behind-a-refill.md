# S2, sequel: a reader waited for minutes behind the refill of older messages

**Found by** a tester of spreading, once. The author of this fix traced it by reading, and reproduced it in the trial.

## How it showed

On a mesh that carried some 50 KB/s, the receiver lost its disk again and again. Saves went on, but nothing was output for 202 s.

## Cause

An empty receiver asks for the oldest messages at once, with a credit of 8 MiB. Its reader is back a moment later, and lacks the newest. The want then skipped to those, but they waited in the bulk lane behind all of the 8 MiB.

## Fix

If the refill has not reached the reader in 3 s, the taker makes a new want that begins there (`keeper/pull.rs`). A new want has the giver take the older ones' items back from its port, and an item says so, since the lane's numbers then have a gap.

## Test

`a_reader_does_not_wait_behind_the_refill_that_was_under_way_when_it_came` in `trial/tests/recovery/refills.rs`. The reader waited 38 s without the fix, where 6 are allowed.

## Cost

What was on its way is sent again later, and the live items in the port at once. On a path with a round trip of over 3 s that happens once for each such reader, and needlessly.
