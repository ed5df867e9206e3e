# N11: an abandoned history displaced what was saved in the last second

**Found by** the check of the promises.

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

If the anchors went back with the disks, the abandoned history can have the higher generation, and looks just like a successor's. So the sender now notes each receipt's mark in its anchor before it
tells anybody, along with its next commit or in a write of its own. A start goes on from that mark, as if a checkpoint had been written there. If damage lies before it, the receiver looks for it in its log.
The comparisons above remain for a sender that has lost its anchor.

A sender whose folder was lost or old too, or whose seam was damaged where the abandoned log is pruned, still took such a history for a successor's. That had been put down as impossible to mend, wrongly:
a successor's history has every saved mark, and the anchor has the last. So [a folder that lacks it is now old](w1-backup-without-the-saved-mark.md), whatever its generation.
The three tests `such_a_history_is_known_...` in `recovery/histories.rs` were expected to fail before.

**Attacked.** A tester of the fixes had `reinstate --overrule` end in "different histories". A receiver that is catching up keeps its folder's old generation, so a displaced sender took its own unsaved batches for the later ones.
It no longer does if the receiver's anchor is ahead of it (`an_overruled_sender_drops_its_unsaved_batches...` in `recovery/standbys.rs`, which failed before).

## Test

`an_abandoned_history_does_not_displace_what_was_saved_since_the_last_checkpoint` and `the_history_of_two_machines_that_were_put_back_whole...` in `recovery/histories.rs`. Each failed without its fix.

## Cost

"Saved" comes later by one sync of the anchor, and under load by the rest of one commit and all of the next. No sync is added under load. While the sender's anchor fails or its commits hang, nothing more is called saved.
The anchor's note grows from 60 bytes to 189, and earlier programs still read it. The wait was not measured. The two ends alone, joined directly on three shared cores, saved over 100,000 messages a second in both of two runs.

**Attacked.** With real processes the stop held for abandoned histories of 6 to 600 messages, after further starts of the sender, and for a restore over the folder. The fix brought one false stop. A receiver that is catching up keeps its old generation, so an overruled sender with unsaved messages took itself for the later one, and both stopped for a fork. That case passes since the sequel. So do a sender that is full of its backlog, and current folders that have lost either anchor or both.

**Attacked.** The note of receipts was tried with real processes, after both machines had been put back whole. Abandoned histories of 5, 20 and 100 messages stopped the stream in all 15 runs: also with the checkpoint held back, with the first or the last batch damaged, and after one more start. No reader got one.
