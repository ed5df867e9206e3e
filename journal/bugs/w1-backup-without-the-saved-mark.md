# W1, sequel: a folder passed for current although it lacked the anchor's saved mark

**Found by** a tester of the operator's tools, and by a developer who looked again at [N11](n11-dead-history-before-a-checkpoint.md).

## How it showed

One end was emptied and the other restored, with both anchors intact. Saved positions went to other messages, and both ends were healthy. The backup was one of these:

- the sender's, updated without deleting, with a dead branch that went further than the stream;
- the receiver's, with its log from before the last messages and its generation from after a later session;
- either end's, of a history that had been abandoned along with the anchors, and so had a later generation.

## Cause

The saved mark was used only as a position within its generation.

## Fix

The anchor notes the mark's seam too. A folder is old if it ends before that mark, or if its batches or its seams have other messages there. The receiver's seams are seen in its checkpoint, before that is adopted.
An overrule or a matching pair gives the mark up, and the anchor forgets it before it notes the new generation. The receiver's anchor now carries its log's end into each generation, as the sender's did.
It notes the seam there too, and the grant names both. So a sender's folder is held to that even if its own anchor is new, or has gone back with it.

## Test

`a_backup_whose_dead_branch_covers_what_is_saved...` and `a_slow_backup_with_the_last_generation...` in `recovery/mixtures.rs`, and `such_a_history_is_taken_only_on_purpose...` in `recovery/histories.rs`. Each failed without the fix.

## Cost

The anchor's note grows from 189 bytes to 234, and earlier programs still read it. One more sync at the receiver for each session, and 5 bytes in a grant, within version 9.
A machine that has missed a rollback which was chosen elsewhere stops even on an empty folder, until it is overruled or its anchor is emptied.

**Attacked.** Both of the finder's cases now stop. Six storms of 1,207 steps with restores, overrules and changes of version gave no silent wrong answer. The stated cost showed, and emptying the anchor cured it. N11's own cases were not aimed at.

**Attacked.** In 95 rounds the sender's folder went back, with its anchor old or gone and with or without a dead branch, beside an old or empty receiver whose anchor was intact. The stream stopped each time, and went on after an overrule or the return of the receiver's folder. After such an overrule `rolled_back` was empty, which is [mended](w14-saved-called-unsaved.md#sequel-a-rollback-that-only-the-receivers-anchor-knows-of).
