# S4: an endpoint would not start or serve, with nothing lost

**Found by** the review of 96a3072.

## How it showed

One bad sector in the spare stopped the sender. A receiver did not start if its disk had filled between the two copies of a checkpoint. A backup that was updated without
deleting was refused, and so was one that had begun on an empty folder, which the trial's slow backups found.

## Cause

An unreadable first sector might have hidden a commit. A start insisted on writing both copies of each register. Two names of one file were taken for a conflict, and a
log without a checkpoint for damage.

## Fix

A file whose last sector is blank was never written, since [the far trailer](w7-accepted-on-a-kept-disk.md) would be there. A start is content with one synced copy on a full disk.
Of the names of one file it keeps the latest. A log of about one segment without a checkpoint starts like an empty disk, and is used as far as [its marks tie it](w2-dead-branch.md).

A backup could also catch both copies of one register in a write (one seed in 6,000, and likelier with a large checkpoint). Now a second copy of more than one sector
is written under another name and renamed, so whoever opens it reads one whole value. On a full disk it is still overwritten in place.

## Test

`bad_sectors_in_the_spare...`, `a_receiver_starts_on_a_full_disk`, `a_backup_that_was_updated...`, `a_backup_that_caught...` and `a_backup_that_began...` in `recovery/`. Each failed without the fix.

## Cost

Files of the earlier version have no far trailer. At the first start after the upgrade, bad sectors over all that such a file holds pass for a spare, though the file is kept.
A long register costs a rename and a sync of the folder at each write, and a backup program may report that a `.new` file has vanished.

**Attacked.** The incremental backup was played again, and started. The trial no longer excuses a torn register. The renamed second copy was read against a crash
or a failed sync at each step. Seed 9218900 found that a full disk left a new second copy empty. A backup with only a torn first copy, restored over that, was then refused. A long second copy
is now written in place only if it exists (`a_full_disk_leaves_no_torn_second_copy_of_a_new_register`, which failed before).
