# W14: above 5 MB/s the scrubber never ended a pass

**Found by** the review of 96a3072.

## How it showed

At 8 MB/s a flipped bit in `term.0` was still there after 80 s, while the status said two copies. With retention, damage to the log was found only as it was pruned.

## Cause

The scrubber read 5 MB/s and chased the head. The registers and the open files had their turn only when it got there.

## Fix

A pass ends where the log ended when it began. Each tending also reads as much as was appended since the last, up to 8 MiB, so the scrubber gains on the floor.
The registers and the open files have a turn after every 300 tendings of a pass as well.

## Test

`recovery/scrubbing.rs`, which failed without the fix.

## Cost

During a pass the disk reads as much as it writes, past the page cache. Speed was not measured. Above 80 MB/s with retention, the scrubber can still be overtaken by the floor.

**Attacked.** By reading only: a pass beside pruning, hidden files and earlier damage. Nothing was found.
