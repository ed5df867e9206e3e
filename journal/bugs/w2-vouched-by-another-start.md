# W2, sequel: another start's files vouched for a dead write

**Found by** a developer, while working on a related bug.

## How it showed

A backup of the receiver had caught a write that was never synced, and that the stream went on without. Copied over the current folder, it stopped the stream
as forked (seed 7422964), and an `allow_behind` reader got the dead message at a saved position.

## Cause

A write counted as vouched for if any file had its positions. Here those were the later files, with other messages.

## Fix

Only files of the same start vouch for a write. Otherwise it is in doubt until a sender has agreed.

## Test

`a_dead_branch_is_unconfirmed_also_if_the_backup_is_copied_over_the_folder` in `recovery/backups.rs`, which failed without the fix.

## Cost

The files of 96a3072 do not tell their start. If that version had just written a failed commit again, the first start after the upgrade hides it until a sender has agreed.

**Attacked.** The same backup, [restored twice](w2-restored-twice.md), showed the dead message again. That is mended.
