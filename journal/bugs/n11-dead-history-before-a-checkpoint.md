# N11: an abandoned history displaced what was saved in the last second

## How it showed

Both disks had once been rolled back. The sender was killed just after a receipt, and kept its disk. The receiver came back on a backup of the abandoned history. The sender deleted its saved batches
and took that history, and the status was *ok*.

## Cause

What was saved since the last checkpoint looks unsaved at a start, and unsaved batches that do not lead to the receiver's mark were taken for ones that a later life had replaced.

## Fix

Only a later generation can have replaced them. If the sender's folder is the later one, it compares the seams of those batches with the receiver's checkpoint, and both stop if they differ.
Stopping also for equal generations was tried. It stopped a slow backup of the sender for nothing.
Damage to the first batch after the checkpoint takes its seam. So such a sender also compares the marks of the batches that are left, with the receipt or with the receiver's log
(`..._although_the_first_batch_since_the_checkpoint_is_damaged`, which failed without that).

**Open.** If the anchors went back with the disks, the abandoned history can have the higher generation, and looks just like a successor's.
To close that, the sender would have to sync each receipt before it tells a producer. It is also open if damage has taken the seam, and either no batch is left or the abandoned log has pruned the place.

## Test

`an_abandoned_history_does_not_displace_what_was_saved_since_the_last_checkpoint` in `recovery/histories.rs` failed without the fix. `the_history_of_two_machines_that_were_put_back_whole...` is expected to fail.

## Cost

None.
