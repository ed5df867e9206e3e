# A sender pruned the backup that was restored to mend a loss

**Found by** somebody who tried to break an earlier fix.

## How it showed

The receiver reported positions as lost. The sender, with a lower limit, was restored from a backup that had them, and pruned them before the receiver had asked.

## Cause

The sender keeps all that the receiver would for as long as that reports holes. What was once found lost no longer counted as a hole.

## Fix

In each session the receiver reports a lost range as a hole until the sender has said again that it lacks it.

## Test

`a_senders_backup_is_not_pruned_before_it_has_mended_a_loss` in `recovery/losses.rs`, which failed without the fix.

## Cost

While something is lost, the far end shows `only_one_copy` for a round trip per lost range after each new session.

**Attacked.** By reading only: each session's first grant already shows the hole. Nothing broke.
