# W2 and W5, sequel: nothing said which history the ties and confirmations were of

**Found by** a tester of the fixes for [late ties](w2-late-ties.md) and [a dead confirmation](w5-dead-confirmation.md). The early confirmation and floor were found by the author of this fix.

## How it showed

- An `rsync` without `--delete` updated a backup after a rollback, and broke off between the checkpoint and the ties. Restored, that gave readers dead messages at saved positions, with both ends healthy.
- A backup with a dead confirmation was copied over the folder. Both ends pruned what the named reader had never had. A dead confirmation or floor beside a later checkpoint did the same.
- The cut of the ties to the checkpoint had a true file beyond a gap called lost, although it was the last copy.

## Cause

Ties, confirmations and floors are bare positions, and a rollback gives positions to other messages. The earlier fixes cut them to a position, which says nothing about the history below it.

## Fix

A new register, `ties.history` (`store/stamps.rs`), holds all three together with the seams of the checkpoint that they were written for.
A start believes them up to the last position that the same life wrote in both histories. Pruning raises a floor a moment before it is stamped, so it also stands as far as files are gone, unless the histories have parted. A milestone's ties are judged in the same way.
Ties from beyond the checkpoint are kept, also through restarts, and count once a later checkpoint shares their history.

## Test

In `recovery/mixtures.rs`, these failed without the fix: `nor_do_early_ones`, `late_verified_extents_of_the_true_history_vouch_for_a_last_copy_beyond_a_gap` and
`no_small_file_of_an_abandoned_history_takes_a_message_from_a_named_reader`. The finder's cases pass with real processes, and so do those of the two earlier fixes.

The trial's seed 19200337 broke the first draft, which stamped a floor that was learnt from the far end only after it was written. A crash between the two turned pruned positions into a hole.
`a_low_watermark_that_was_learnt_from_the_sender_outlasts_a_crash` failed on that draft.

## Cost

- **A new file in the data folder**, with 12 bytes for each seam and tie, and each reader's name. Earlier versions ignore it, and `ties` is still written for them.
- Two more small syncs for each checkpoint, before a start's first commit or refill, after pruning, and when a reader confirms below the checkpoint.
- A restart forgets what was confirmed beyond the checkpoint, which is about a second's worth. Pruning waits for the next confirmation.

## What was left

All of this section ended with format 4, which [believes no ties without a history](../old-files.md).

A folder without the new file has nothing that names the history. If none of its ties reaches the checkpoint, and a start that they do not know has written their positions too, they are believed only up to the stream's second life.
Otherwise they are believed up to the checkpoint, as before. So an earlier version's backup still shows the bug if the dead history was the longer, or was rolled back to position 0, or the backup lacks the true files of those positions:
`nor_do_those_of_an_earlier_version_that_go_beyond_the_checkpoint` is expected to fail. Believing no such ties would have each upgrade read the whole log, and hide all that precedes a hole.
By reading, its confirmations and floors are believed in the same way, and a dead floor beside a true stamp stands if the backup also lacks the files below it.

**Attacked.** At fc115b6, with real processes. The finders' cases pass. So did storms of kills, failing writes, full disks, slow backups and changes of version under pruning with a named reader,
an upgrade on a full disk, and restores across 1,200 lives. Power cuts, and more lives than the seams remember, were not tried. Three cases call intact messages lost that the program before gave (3 of 3 each).
Each needs an earlier version, and a gap that the far end cannot fill:

- A hot backup from before the upgrade has `ties` a moment before its checkpoint, and lacks the newest files. All but the stream's first life is hidden, although there was no rollback.
- After a time under an earlier version, one bad byte at the end of a life hides all that was written from the downgrade to there. The start also overwrites the `ties` that vouched for it.
- A backup from before the upgrade is copied over a folder that has `ties.history`. Its `ties` are ignored, so it does not bring back what the folder has lost.

All three are mended. Older ties are cut only if their positions were written again, and an earlier version's ties count beside a history that has missed them. The tester's scripts pass, and so do the first cases.
The three `so_do_...` tests in `recovery/mixtures.rs` failed before.

**Attacked.** At 86f1ed8, with real processes. The three cases pass, and so do eight earlier ones and two storms of 50 s. But the narrower cut lets the first bug back in for an earlier version's backup, also if the dead history was the shorter:
the file that wrote the positions again must be in the backup. Where the receiver had pruned it, and was restored with a larger `keep_bytes`, readers got dead messages with both ends healthy (2 of 2). Where only the checkpoint was new, both ends stopped (2 of 2).
The program just before refused the pruned positions in the first case, and gave the true messages in the second. The one before the stamps fails both alike.
