# S2, sequel: a reader waited behind the refill of older messages

**Found by** the author of this fix, by reading, in search of the cause of [another pause](#the-pause-of-202-s).

## How it showed

In the trial, a receiver came back empty on a path of 1 Mbit/s. A reader that lacked the last hundred messages waited 38 s for them. On a slower path that is minutes.

## Cause

An empty receiver asks for the oldest messages at once, with a credit of 8 MiB. Its reader is back a moment later, and lacks the newest. The want then skipped to those, but they waited in the bulk lane behind all of the 8 MiB.

## Fix

If the refill has not reached the reader in 3 s, the taker makes a new want that begins there (`keeper/pull.rs`). A new want has the giver take the older ones' items back from its port, and an item says so, since the lane's numbers then have a gap.

## Test

`a_reader_does_not_wait_behind_the_backfill_that_was_under_way_when_it_came` in `trial/tests/recovery/backfills.rs`. The reader waited 38 s without the fix, where 6 are allowed.

## Cost

What was on its way is sent again later, and the live items in the port at once. On a path with a round trip of over 3 s that happens once for each such reader, and needlessly.

## The pause of 202 s

A tester of spreading restored or wiped the receiver six times under attack, on a mesh that carried less than was offered. Saves went on, but nothing was output from the first restore to the end of the load.
That case gives the same 202 s with this fix. By its counts the receiver never got as far as the sender's backlog, of 11 MB and more, before it was wiped again. And [P21](../promises-by-number.md) has a receiver on an old or empty disk
hold its readers until then. `a_receiver_that_is_seen_to_have_gone_back_holds_readers_until_it_has_the_backlog_too` demands that, so it is left as it is.

**Attacked.** Readers jumped about in three refills at 300 KB/s beside live messages, and all that they read was right. A reader still waited up to 20 s.
