# W2, sequel: a slow backup's ties vouched for an abandoned history

**Found by** a tester of operations, who also showed that [a new fix](w6-going-back-deletes-the-last-copy.md) had brought it to the sender.

## How it showed

A slow backup had its checkpoint and one segment from before a rollback's end, and a later segment and `ties` from after it. It was restored once the stream had gone on.
Readers got the dead messages at saved positions, or both ends stopped as forked.

## Cause

A start believed the ties also beyond its checkpoint. There they may be of a history that was given up, and the next adoption passed that file unchecked.

## Fix

A start cuts the ties to the checkpoint, at both ends. All beyond is read anyway, and counts once its marks tie it.

## Test

`late_verified_extents_vouch_for_no_file_of_an_abandoned_history` in `recovery/mixtures.rs` failed without the fix. The finder's four cases pass.

## Cost

True files beyond a gap in such a backup are refilled like the gap. Of two branches beyond the checkpoint, a start now tries the longer first.

**Attacked.** At 0c11043, with real processes, the finder's four cases pass. Two things were found:

- The converse was left, and is older: *early* ties beside a later checkpoint. An `rsync` without `--delete` updates a backup after a rollback, and is cut short between those two. Restored, that gave readers dead messages at saved positions, with both ends healthy (5 of 6).
- The fix has a further cost. If the sender has pruned that place, a true file beyond the gap is called lost, where it was served before (3 of 3). It stays on the disk.

Both are [mended](w2-history-of-the-ties.md).
