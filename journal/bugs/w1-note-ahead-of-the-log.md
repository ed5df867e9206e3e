# W1, sequel: the anchor noted a commit that the log then dropped

**Found by** the trial, on new seeds.

## How it showed

Seeds 9213306 and 9217109. The receiver's disk filled and its power failed, while the sender was on an old or empty disk. The stream stopped as outdated, although the receiver had all
that it had signed for.

## Cause

[The note](w1-note-lost-in-a-power-cut.md) came between the receiver's two syncs. The second found no room, the retry went to a spare, and the first file was dropped with its records.
The folder then fell short of its note.

## Fix

The note is a commit's last step. It still fails the commit if it fails.

## Test

`a_commit_that_finds_no_room_for_its_commit_marker_is_not_noted` in the log's tests, and the two seeds. All failed without the fix.

## Cost

None.
