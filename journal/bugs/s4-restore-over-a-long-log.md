# S4, sequel: a backup that was restored over a long log had it read into memory

## How it showed

A backup was copied over a folder whose log had since grown. The start read all that followed the backup's checkpoint into memory, however much that was.

## Cause

The copy replaced the checkpoint and left the log. Nothing else said how much of that log was saved.

## Fix

After every four segments an endpoint copies its checkpoint and ties to a *milestone*, whose name has its position, so that no backup overwrites it (`store/milestone.rs`).
A start moves the checkpoint on to a later milestone, if the seams show that the two are of one history. The backup's ties then count only up to its own checkpoint.

## Test

`a_backup_that_is_restored_over_a_long_log_takes_no_more_memory_than_the_window` and `a_receiver_goes_on_from_its_own_log...` in `recovery/mixtures.rs`. Both failed without the fix.

## Cost

Two more copies of the checkpoint on disk, written in the background once in 256 MiB by default. Speed was not measured. Earlier programs ignore the files.
What the backup has beyond its own checkpoint is hidden unless its marks tie it to the later log. Restore into an empty folder to get that.
A start still reads it all if the milestone is damaged, if the disk is too full to move on to it, or if the backup is of another stream or history.
