# Messages were pruned up to some seconds early

**Found by** the trial's check of ages, in four seeds, after a longer register had changed their draws.

## How it showed

Seeds 30, 148, 9213306 and 4294967335 failed as "pruned early", by up to 1.2 s. A first guess blamed the smaller files of a backfill, and was wrong.

## Cause

A receiver whose process had been frozen counted that time when it woke, up to 10 s for each freeze. And a sender spends time some seconds after it has earned
it, and so counted that twice for ages that it had taken over from the receiver.

## Fix

Of any time without a turn, a receiver counts only 120 ms. A first version counted up to 500 ms, and seed 22988 failed for a freeze of 340. It keeps a timer while a chore is out, so a slow disk still ages the log.
Ages that a sender takes over lag like its own.

## Test

`the_time_for_which_a_receiver_is_frozen_is_no_age...` in `recovery/pruning.rs`, and `an_age_that_a_sender_takes_over_gains_nothing...` in `store/ages.rs`.

## Cost

On a machine whose timers are often late, messages stay longer than `keep_seconds` by that lateness. Each freeze can still count for up to 120 ms.
