# N18: two pauses of the newest receiver made its messages pass for lost

**Found by** the check of the promises.

## How it showed

An emptied sender was being refilled by the current receiver, while a displaced one still ran. The current one was paused twice for 8 s. The sender then stayed with the other for good,
and all reported a loss of messages that the current one still had.

## Cause

A loss is a reason to change receivers only once. That try counted as made as soon as the session began, though the second pause cut it short.

## Fix

The try counts only once that receiver has been asked for all that is missing, and some is still lost. If it falls silent before, it is tried again. Nor is a receiver left for a loss while it is still refilling.

## Test

`a_receiver_that_is_paused_twice_still_backfills_the_sender` in `recovery/standbys.rs`, which failed without the fix.

## Cost

A change for a loss waits for the end of the refill that is under way.

**Attacked.** With real processes the refill ended with no loss after three pauses, three kills or three cuts of 8 s, and only the displaced receiver was fenced. `data_lost` shows until the newest receiver has refilled the range.
