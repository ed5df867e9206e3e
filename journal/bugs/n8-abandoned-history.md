# N5, N8: an end that was restored from an abandoned history was believed

## How it showed

Both disks had once been rolled back, and the stream had gone on. One end was then restored from a backup of the history before that. If it was the longer, the current end adopted it,
and saved positions changed with both ends healthy. If it was the receiver's and the shorter, readers got its messages until a refill met the fork.

## Cause

A checkpoint was handed over because its position was higher. Only the refill compared histories, later, and only at the edges of what it wrote.

## Fix

The end that is ahead first looks for the other's mark in its log, and stops both if it has another there. Nothing has been overwritten by then, so emptying the wrong folder is a cure.
A refilled batch that overlaps one that is held must equal it.

## Test

`recovery/histories.rs`, which failed without the fix.

## Cost

The sender's status carries its mark while it is behind. A handover waits for the reading of one segment.
