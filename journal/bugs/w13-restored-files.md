# W13: restored files that were read-only looked healthy, and a sparse reserve had no room

**Found by** trying two suspects.

## How it showed

With restored segments of mode 0400 no reader got anything, and both ends said that all was well. And `cp --sparse=always` or `rsync -S` left a `reserve`
of the right size with no block behind it, so a full disk had nothing to give to the small files.

## Cause

Readers opened segments for writing too, and the scrubber only for reading. The reserve was judged by its size.

## Fix

- What only reads a file opens it only for reading, so read-only segments work, and so do another user's.
- A file that must be written, and the folder, get their owner's rights back. If they are another user's, the start fails, and names the file and the remedy.
- After a start each tending opens 1,024 segments until all are done. One that may not be read is named in the status for as long as that lasts, or by the start if that needs it.
  Doing so in the start would hold the live stream up for a cold inode of each file.
- A start writes the reserve again in place, and makes a new one if that fails.

## Test

`plain/restores.rs`.
