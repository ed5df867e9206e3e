# A backfill made downtime count as age

**Found by** an independent test of the core.

## How it showed

A receiver with `keep_seconds = 30` was down for 32 s, and one byte of its log rotted. It then deleted all its 2,000 messages, after under 15 s of running.

## Cause

Any backfill brought the other end's ages, and they were taken for all positions.

## Fix

A folder takes those ages only for messages that it has missed. It leaves out the time since the last of them, in which it may have been down. An empty folder
still takes them all.

## Test

`a_backfill_does_not_make_downtime_count_as_age` in `recovery/pruning.rs`. The next test guards the other side.

## Cost

A restored backup may keep its messages longer, by as long as the stream was idle. Downtime between the backup and the last missed message still counts, since nothing
remembers it.
