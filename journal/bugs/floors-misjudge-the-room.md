# The floors of further streams misjudged the room

**Found by** an independent test of several streams, and one of earlier reports.

## How it showed

A stream on another subvolume of the same btrfs took `main`'s room, and so did a stream's ring. On a volume without a size, and while `main` was not open, further streams stopped as if full. A receiver group below its floor could not elect a leader, and so locked out the reader that pruning waited for. A floor could also delete parity, and a floor or a full anchor made pruning count second copies.

## Cause

Room was computed in four places. Volumes were told apart by `st_dev`, an unknown size counted as 0, and a floor gave the same error as a full disk.

## Fix

`Volume` alone asks the kernel, and goes by the mount's device. The anchor has a floor too, and the start adds up the rings. A floor has an error of its own, for which nothing is deleted. What the reserve gives up may be used below the floor, and its refill is held back like the log.

## Test

The tests in `log/src/volume.rs`, `folders/room.rs` and `folders/yielding.rs`, and `neither_a_floor_nor_a_full_anchor_is_a_full_log` in `store/reserve.rs`.

## Cost

`disk_free_bytes` of a further stream is now its room above the floor.
