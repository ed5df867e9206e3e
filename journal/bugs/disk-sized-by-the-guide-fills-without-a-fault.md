# A disk sized by the manual filled without a fault

**Found by** an independent test of the disks.

## How it showed

With a named reader, files of 4 MiB and a window of 1 MiB, the disk was full before the log reached `keep_bytes`.

## Cause

The reserve alone took the four files that the manual asks for.

## Fix

The reserve takes no more than that margin leaves.

## Test

`a_disk_with_the_room_that_the_manual_asks_for_does_not_fill_for_good` in `recovery/pruning.rs`.

## Cost

Less room for backfills on a full disk, only where the window is under three files.
