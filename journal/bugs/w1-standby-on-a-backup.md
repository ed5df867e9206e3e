# W1, sequel: a standby on a backup gave saved positions to other messages

## How it showed

A tester of operations took a backup of one end, saved ten more messages, and started a new machine on it while the far end had lost its data disk. Both said *ok*, and position 11 went to another message. No anchor had been lost.

## Cause

Within one generation only an end's own anchor could show its folder to be short. A standby's is new, or was copied with the folder.

## Fix

Each end measures the other's folder by its own note too. The grant carries the receiver's, which is all that it had written. The sender's is [the saved mark](n11-dead-history-before-a-checkpoint.md),
since a current receiver may lack the rest. A receiver whose folder has joined its generation on another machine is held to all that the sender had written: that machine may have output it.

## Test

`a_standby_on_a_backup_from_the_last_generation_backfills_no_empty_or_old_end` and `a_standby_receiver_gives_no_positions_that_were_output...` in `recovery/standbys.rs`. Both failed without the fix, and the tester's cases pass.

## Cost

One more sync at each end for each session, and 9 bytes in a grant, within version 8. To make room, a partly received checkpoint is named by 16 bytes of its digest. The longest status now has all of its 512 bytes.
A current receiver that has lost its anchor, beside a sender that has lost unsaved messages with its folder, needs `--overrule`.
A receiver that is put back with its anchor, beside an emptied sender, is still believed if it lacks only what was output and not yet saved. It is then just like a current one.
`a_receiver_that_is_put_back_with_its_anchor_gives_no_positions_that_were_output...` in `recovery/backups.rs` shows that, and is expected to fail.
No note can mend it. The sender's anchor has seen those positions written, but so it has when a disk is lost with a backlog that never arrived, and that must go on by itself. Only the receiver knew, and all of its memory has gone back.
What would mend it is another protocol, in which nothing is output before the sender's anchor has noted its receipt. Each command would then cross the mesh three times, and a receiver could no longer show all that is saved without the sender. That was not built.

**Tried:** the sender stops for the operator whenever its folder lacks what its anchor has seen written, and the receiver lacks it too. That mends the case. But it also stops a sender that has only lost its disk while it was cut off, as real processes showed,
and 84 of 200 seeds of the trial failed. A narrower rule went on if the receiver's process had lived since the last session. It mends the case too, but stops after a crash of the receiver beside a lost disk, and 36 of 200 seeds failed. Both break P23 and P24, and were not kept.

**No rule can do better.** Copy the receiver's two disks while a backlog has yet to reach it. Either it dies then, or it outputs the backlog, its receipts are lost, and the copies are put back. The sender's folder goes in both cases.
The receiver's disks are the same in both, by the copy. So is the sender's anchor, since nothing has reached the sender: `output_without_a_receipt_leaves_no_trace_in_the_senders_anchor` compares it byte by byte, and demands that the stream go on.
So the two ends do the same in both. A reader that gives its mark is refused in the second.

**Attacked.** The tester's cases pass, as did some 700 rounds that restored, emptied or replaced either end or both. Two cases still gave positions to other messages at c5cdbcb, each with a standby receiver and an emptied sender. If the sender had written nothing in the last generation, a new anchor was measured by that older write in place of the saved mark, and saved positions went (3 of 3). And a standby that had once served was held only to the saved mark, so a position that had been read went (4 of 4).
Both are mended. The sender notes its log's end anew in each generation. And since a receiver's anchor is behind its own folder in each handshake, its note now says which generation a folder has joined on that machine.

**Attacked.** At 17df709 both of those cases stop. In 88 rounds that restored, emptied or replaced either end or both, no position went to another message, except in a rollback that had been chosen.
Three of them stopped beside a current receiver with a new anchor, which is the cost above.
