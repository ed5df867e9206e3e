# S4, sequel: a backup that was restored over a long log had it read into memory

**Found by** a developer, while working on a related bug.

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
A start still reads it all if the disk is too full to move on to the milestone.

If both copies of the milestone are damaged, its name does not say of which history its position is. Trusting it could call a backup's unsent messages saved. Such a start
used to read the whole log. It now refuses as below, and an operator who has the memory can raise `window_bytes`
(`a_backup_over_a_long_log_takes_no_more_memory_although_both_copies...`, which also restores into an empty folder). `such_a_folder_starts_without_a_remedy` is expected to fail.

If the backup is of another stream or history, and over `window_bytes` lie between its checkpoint and the milestone, the start now refuses and says to restore into an empty folder.
Either history may be the true one, so it does not choose (`a_backup_of_another_stream_over_a_long_log_is_not_read_into_memory`, which failed before).

**Attacked.** With real processes, either end started in 24 MB under a backup that was copied over 320 MB. Eight runs under load, with 506 steps, mixed such restores with updated backups, rotted milestones, empty disks and kills, and lost or changed no message.

**Attacked.** With real processes, either end refused a backup of another history over 3 MB of log with a window of 256 KiB, and went on from an empty folder. Backups of its own history from before the first message were not refused.

A tester of the operator's tools restored a backup over a receiver's short log, beside an empty sender. That left a gap in the only copy, and the stop for it had no way out but a folder of the sender.
The stop is right, and an overrule should not delete what follows the gap. The guide now has the steps to give that up by hand, and `an_operator_can_give_up_what_follows_a_gap...` follows them.
