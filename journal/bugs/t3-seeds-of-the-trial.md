# Seeds at which the trial was wrong

**Found by** the trial, on new seeds.

## How it showed

| seed | what happened |
|---|---|
| 9708162, 9304283 | a restored sender stopped as damaged, and the trial had harmed no file |
| 10002390, 11006697 | saved positions were lost after the receiver's disk was emptied |

A fourth, 9712144, had been put down to the trial, and was [a bug of the log](s4-bad-sector-among-zeros.md).

## Cause

In 9708162 a slow backup copied an open file, and later the spare, which had become the next segment meanwhile. In 9304283 a backup that was copied over the folder turned a segment
back into a spare, and left a later one. Either folder has a gap among accepted messages, which the receiver lacked too. It is just what a kept disk is after a stray write,
so the sender is right to stop and to name the positions. The trial knew only of the damage that it did on purpose.

In 10002390 the sender's folder held a dead branch at the same positions as a segment that then got a bad sector. The trial read through the log by positions, found them all,
and took the disk for whole. It then emptied the other, which is beyond the stated limit. In 11006697 the second copy was a true one, in a file that the running receiver hid.

## Fix

The trial notes the gaps of each folder that it puts a sender on, and accepts a stop whose first and last positions lie in those, until that recovery is complete.
It takes a disk for whole only if its batches also form one chain up to the receiver's mark, and if the running endpoint can then read them all.

## Test

The first three are among those that must pass, in `testing/trial/tests/seeds.rs`. Each failed before the mend and passed after it, on the same course.
11006697 is among them too, but has taken another course since becb248. There it fails, and passes with nothing but the mend of the trial, 3c73833.

## Cost

None. A sender's backup with such a gap still needs an operator if the receiver lacks those positions.
