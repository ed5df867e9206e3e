# Files counted as a copy after a failed sync, or although they did not open

**Found by** an independent test of [the sync at a start](restored-files-count-as-a-copy-before-they-are-synced.md), on real ext4.

## How it showed

1. A backup was restored onto a thin volume whose pool ran out for some seconds. The status gave 0, the other disk was replaced, and 19,000 saved messages were lost.
2. With one corrupt inode among over 1,000 files, the status gave 0 too, and that file's messages were lost the same way.
3. With one corrupt inode among fewer files, the end reported one copy for ever, also after the backfill, and the sender never pruned again.
4. With the first fix, the same test let the pool run out under the backup's open file. The start itself ended on that sync, the next one succeeded, and 16,228 messages were lost.

## Cause

1. Linux marks pages clean when their write fails, so the second sync succeeded without writing them.
2. The pass that opens each file ignored every error but a lack of rights.
3. The sync was tried again for ever on the file that did not open.

## Fix

After any failed sync, the whole log is read from the device before it counts, which notes what is damaged. The files that a start has sealed are always read so. A file that does not open is noted as damage by the pass that
opens each, and the sync leaves it to that pass. Whether the files count now reaches the stream in the same inventory as the damage, so neither can overtake the other.

A file with a corrupt inode cannot be removed either, so the status goes on warning of that error until the file system is repaired. The sender prunes meanwhile.

Linux tells only one process of a failed write. If that was another program, or an earlier start that did not get to the end of its reading, the dropped pages are found only by the scrubber, as rot is.

## Tests

Both in `crates/endpoint/src/flush.rs`, `a_sealed_file_that_does_not_open...` in `crates/log/tests/log.rs`, and
`test_a_file_with_a_corrupt_inode...` in `tests/test_verdicts.py`.

## Cost

Each start reads its last files once more, in the background, before the status gives 0. After a failed sync, the end counts as one copy for as long as it takes to read its log.
