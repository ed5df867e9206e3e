# The sender kept a dead handle to its ring

**Found by** an independent test of the disks.

## How it showed

The anchor's XFS shut down and was mounted again. The sender accepted nothing until it was restarted.

## Cause

An error from the old handle was passed on, so the file was never opened anew.

## Fix

Such a handle counts as no file, and the ring is written again from memory.

## Test

`the_ring_is_written_again_once_its_disk_is_mounted_anew` in `crates/log/tests/ring.rs`.

## Cost

None.
