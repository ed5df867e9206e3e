# S1, sequel: a failed commit was dropped, and came back as a fork

**Found by** the author of the fix for [a reader that seldom confirms](s1-reader-that-seldom-confirms.md).

## How it showed

A receiver's disk filled in mid-commit, beside a refill. The sender was restored from a backup, and accepted another message at that position. At the receiver's next start the front of the failed commit turned up, and both ends stopped as forked.

## Cause

To [make way for a refill](s1-live-messages-take-the-refills-room.md), the receiver drops the batches that wait, unless the last commit has failed. Its promise to the new sender is a commit too, and that had succeeded.

## Fix

The receiver keeps all batches that it has tried to write, until they are written.

## Test

`a_commit_that_has_failed_is_written_before_another_sender_gets_its_positions` in `recovery/pruning.rs`, which failed without the fix. It was shown in the simulation only.

## Cost

The new session waits until that commit has been lent room. With segments of under 2 MiB that can be too little, and it then waits for a confirmation or a restart of the receiver.

**Attacked.** A tester played it on real processes, with segments of 2 MiB and a full tmpfs. Before the fix both ends stopped as forked in 3 runs of 6. With it none of 8 did: the failed commit was written first, and the restored sender's message came after it.
Four of those 8 did not end whole, through the tester's setup: in two the rot also hit messages that the backup lacked, and in two the disk had no room to mend it all.
The stall with small segments also shows at 1 MiB, in 2 runs of 5, and in 3 of 5 before this fix. At 2 and 64 MiB it did not.
