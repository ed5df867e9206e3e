# Mended damage filled the disk for good

**Found by** an independent test of the core.

## How it showed

Half of each of 30 files was zeroed, on a disk that was larger than the guide asks. The mends filled it, nothing was pruned, and the stream stopped.

## Cause

Each position counts once for `keep_bytes`, so that second copies push no message out. The dead halves counted for nothing.

## Fix

While writes find no room, each file of the stream counts with all its bytes. Hidden files still do not, since a wrong restore must not delete the true log.

## Test

`mended_damage_does_not_fill_the_disk_for_good` in `recovery/pruning.rs`.

## Cost

A full disk then keeps fewer messages. A follower prunes no further than its leader has, so it may stay full until the leader has pruned the damaged files too.
