# S4, sequel: a live backup of the sender stopped the stream

## How it showed

A tester of the core copied the sender's folder in an outage. The copy missed a file that was being sealed, and had the next. Restored before the outage ended, it stopped both ends as damaged, where an empty folder would have gone on.

## Cause

Any gap among unsaved batches was taken for damage to the only copy, also when the anchor showed that the folder was a backup.

## Fix

Such a folder, beside a current receiver, is cut at the gap. The sender names the positions as `unsaved_lost`, as on any backup. A folder that knows how far it went, by its last entry or its tag, still stops.
A backup that is restored over the folder can leave such a gap too, and its second tag shows that it is one.

## Test

`a_backup_with_a_gap_among_unsaved_messages_is_no_worse_than_an_empty_folder` in `recovery/accepted.rs`, and the second case of `a_backup_that_is_restored_over_the_last_file...`. Both failed without the fix.

## Cost

None. A backup with a gap that has the sender's very last commit is just like a damaged folder, and still needs an operator.

**Attacked.** The tester's case passes. So did 43 restores of backups with up to two files taken out, in and after outages, some with kills in the recovery: a numbered producer's messages all came out once and in order.
On a standby with a new anchor such a backup still stops both ends as damaged, where an empty folder goes on (3 of 3). No anchor there shows it to be a backup.

**That stop has to stay.** A new anchor has seen nothing, so the folder is just a kept disk that was moved and has lost a file. To go on would give up
accepted messages that the missing file can bring back. But the remedy was to empty the folder, which also gave up the intact ones before the gap, unnamed.
An overrule now cuts at the gap and names the rest as `unsaved_lost`. `a_standby_goes_on_from_a_backup_with_a_gap...` tries both remedies.
