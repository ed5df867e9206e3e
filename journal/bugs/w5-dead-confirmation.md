# W5, sequel: a confirmation of an abandoned history had unread messages pruned

**Found by** a tester of operations.

## How it showed

A slow backup of the receiver had a confirmation from after its log. It was restored in a rollback, the stream went on beyond that position, and the same backup was restored again.
Both ends then pruned what the named reader had never had.

## Cause

A confirmation was cut only to the sender's present head.

## Fix

A start cuts it to what readers can have had of this folder.

## Test

`nor_does_it_if_that_backup_is_restored_again` in `recovery/mixtures.rs` failed without the fix. The finder's case passes.

## Cost

After such a restore, or damage beyond the checkpoint, pruning waits until the reader has confirmed again.

**Attacked.** At 0c11043, with real processes, the finder's case passes. If the backup is copied *over* the folder the second time, the start goes on from the later log and cuts nothing. Both ends then pruned the unread messages, as before the fix (3 of 3).
That is [mended](w2-history-of-the-ties.md), by a fix that replaces this one.
