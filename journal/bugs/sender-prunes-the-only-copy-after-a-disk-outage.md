# The sender pruned the only copy after its disk had failed for a while

**Found by** an independent test of the disks.

## How it showed

The sender's disk gave EIO for 170 s while an empty receiver was backfilled. It then deleted 21,000 intact messages.

## Cause

It answered "absent" for what it could not read, and held pruning back for only two minutes.

## Fix

The answer is now "not now", and the receiver asks again. A single sender spares each file with a position that the receiver
lacks and was not given, with no time limit. Holding back all pruning would let one dead sector fill the disk.

## Test

`read_errors_that_pass_are_no_loss` and `a_dead_sector_holds_up_neither...` in `recovery/losses.rs`, and
`what_only_a_follower_has_and_cannot_read...` in `groups/storage/backfills.rs`.

## Cost

New fields in `Backfill`, `Holdings` and `Stock`. Followers prune by the low watermark, so a sender group keeps all that the
receiver would until the sector is mended or given up.
