# Backfilled messages stayed for twice `keep_seconds`

**Found by** an independent test of storage.

## How it showed

With `keep_seconds = 80` and one lost disk, a slow stream's first message was still served at 115 s, and on the disk until 156 s.

## Cause

The backfill wrote messages of all ages into one file, which goes only with its last.

## Fix

Its file ends wherever the supplier's ages cross a step of an eighth of the limit (`store/vintages.rs`).

## Test

`a_message_that_was_backfilled_leaves_as_soon_as_one_that_was_not` in `recovery/slow_streams.rs`.

## Cost

Up to 250 more files for each backfill under `keep_seconds`.
