# W1, sequel: a bad sector under the anchor's note failed each commit, and a lost note stayed lost

**Found by** a developer, while working on a related bug.

## How it showed

On the simulated disk, with the note's sector unreadable and not in the page cache, the stream stalled for good.
And if the note was removed under a running endpoint (N12), it was never put back. A backup and an empty disk then gave saved positions to other messages.
With the anchor's whole folder removed, the stream stopped at the far end's next start.

## Cause

A file system reads a block in order to change a part of it. The registers move to a new file when that fails, and the note did not. It was also opened only once, and never checked.

## Fix

The note is opened by its name each time, and is put in place as a new file if it is gone or damaged. The scrubber checks it along with the registers.
Each tending puts back any of the anchor's files that is gone, and makes and locks its folder again if need be.

## Test

`a_bad_sector_under_the_anchors_note_fails_no_commit` and `the_anchors_note_is_put_back_if_it_is_removed_or_rots` in `recovery/damage.rs`, which failed without the fix. It was not tried on a real bad sector.

## Cost

One `open` for each commit and three for each tending, not measured. A start that cannot read the note still goes without it.

**Attacked.** With real processes the note's sector failed under load, across a restart and while idle, by injected errors, and the anchor's folder was removed once and eight times in a row. Each time a backup beside an empty disk stopped both ends afterwards. While idle, the note took up to 30 s to mend.
