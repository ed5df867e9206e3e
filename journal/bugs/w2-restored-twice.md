# W2, sequel: a second restore made a dead write look vouched for

**Found by** somebody who tried to break an earlier fix.

## How it showed

A backup of the receiver had caught a write that the stream went on without. The receiver was started on it while the sender was down, and then that backup was copied over
the folder again. An `allow_behind` reader got the dead message at a saved position.

## Cause

A start seals such a write, and kept its doubt in a register alone. The second copy replaced the register and left the sealed file.

## Fix

The doubt is also the name of an empty file, `POSITION.doubt`, which a copy leaves alone (`store/unconfirmed_tail.rs`).

A sealed file that was taken out of a folder in doubt, and put into another without that name, still passed for vouched, and a reader got the dead message. So a start now leaves such a file unsealed,
as `SALT.unread`, until the doubt ends (`a_dead_branch_stays_in_doubt_if_its_file_is_moved_to_another_folder`, which failed before). A segment that was sealed by an earlier version says nothing of the kind.
Nor did [a sender's](w2-senders-file-at-the-receiver.md).

## Test

`a_dead_branch_stays_in_doubt_if_a_backup_is_restored_over_it` in `recovery/backups.rs`, which failed without the fix.

## Cost

One empty file while there is a doubt, and a sync of the folder when that ends. A disk that is too full for the file goes without it.

**Attacked.** A file that had been in doubt [kept the size of a spare](w2-doubted-file-keeps-its-size.md).
