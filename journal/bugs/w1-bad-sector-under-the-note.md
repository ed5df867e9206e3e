# W1, sequel: a bad sector under the anchor's note failed each commit

## How it showed

On the simulated disk, with the note's sector unreadable and not in the page cache, the stream stalled for good.

## Cause

A file system reads a block in order to change a part of it. The registers move to a new file when that fails, and the note did not.

## Fix

A note whose write meets damage is put in place as a new file.

## Test

`a_bad_sector_under_the_anchors_note_fails_no_commit` in `recovery/damage.rs`, which failed without the fix. It was not tried on a real bad sector.

## Cost

None while the disk is sound. A start that cannot read the note still goes without it.
