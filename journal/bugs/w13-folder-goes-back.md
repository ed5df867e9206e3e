# W13, sequel: a folder that went back under a running end was called a whole copy

**Found by** the check of the promises, and by a tester of operations.

## How it showed

A data disk was mounted late, or dropped out and came back, or a backup was copied over a running end's folder. The log was refilled, and both ends said that there were two copies. After a restart and the loss of the other disk, the stream stopped as damaged or old.

## Cause

The small files were put back if they were gone or damaged, but not if they were intact and old. And the lock and the folder's syncs stayed with the folder that the mount had hidden.

## Fix

Each tending compares the checksum of each copy with that of the last store, and stores the value again if they differ. That is done only once the ends have agreed: under one that waits or has stopped, an operator may be restoring a better folder.
The lock and the syncs follow the path.

## Test

`a_folder_that_goes_back_under_a_running_end...` in `recovery/scrubbing.rs`, and `a_folder_that_takes_the_place_of_ours...` in `log/src/folder.rs`. Both failed without the fix. `a_later_folder_that_is_copied_under_a_stopped_end...` guards the other side.

## Cost

Sixteen small reads in each tending, and two `stat` calls for each new file and each sync of the folder.
