# Backfilled messages stayed for twice `keep_seconds`

**Found by** an independent test of storage.

## How it showed

With `keep_seconds = 80` and one lost disk, a slow stream's first message was still served at 115 s, and on the disk until 156 s.

## Cause

The backfill wrote messages of all ages into one file, which goes only with its last.

## Fix

Its file ends wherever the supplier's ages cross a step of an eighth of the limit (`store/vintages.rs`).

A first version also ended a file after the last position whose age was told. That was needless, and four seeds of the trial then failed as "pruned early", by up to 1.2 s.
The newest message of a longer file had hidden two errors in the ages:

- A sender spends time some seconds after it has earned it, and so counted that twice for the ages that it had taken over. Those now lag like its own.
- A receiver whose process is frozen counts that time when it wakes, up to `AGE_STEP_MAX`, since it cannot tell a freeze from a slow chore. Seeds 148 and 9213306 showed that with a displaced machine. It is not mended.

## Test

`a_message_that_was_backfilled_leaves_as_soon_as_one_that_was_not` in `recovery/slow_streams.rs`, and `an_age_that_a_sender_takes_over_gains_nothing...` in `store/ages.rs`.

## Cost

Up to 250 more files for each backfill under `keep_seconds`.
