# W7: the sender's last segment was deleted while it was down

## How it showed

The sender had accepted messages that the receiver lacked. It was killed, and its newest segment was deleted or emptied. It started again with no alarm, and
`accepted_through` had fallen.

## Cause

A gap shows only if something follows it. The anchor knew that the log had gone further, but that is as true of a backup, on which the sender must start.

## Fix

After a segment's first commit the sender makes an empty file, `SALT.last`, and its anchor's note names that salt too (`store/tag.rs`). A backup that has listed the
tag has listed the segment, and misses it only if it was sealed meanwhile, by when the anchor as a rule names a later one. So a tag without its segment, while the anchor names
the same, is damage. The sender stops and names the positions, unless the receiver has them all. With the file put back it goes on.

No fix is possible if the tag is deleted too, or the segment is cut short or filled with zeros: a backup, restored alone or over the folder, can be just that, byte for byte.
The first form of this fix took zeros for damage, and three seeds in 3,000 showed that.

## Test

`the_last_file_is_missed...` in `recovery/accepted.rs`, which failed without the fix. The three after it guard against false alarms. It was also played with real processes.

## Cost

One empty file, made anew for each segment, and no sync. So a power cut can take the tag, and a deletion after that may go unseen. A backup that missed the
last segment because a start sealed it, with nothing accepted since, stops the sender like any other damage to unsaved messages.

**Attacked.** Pruning of the tagged segment, a cut, a rollback and a failed tag were read for false alarms, and folders from three times were played. None was found.
Seed 9304283 stopped a sender too, and [the trial was at fault](t3-seeds-of-the-trial.md).
