# Three seeds of the trial that fail (open)

## How it showed

Three of some 36,000 new seeds still fail.

| seed | what happens | cause |
|---|---|---|
| 9708162 | a sender that was restored from a backup with a hole stops as damaged | not sought. The stop may be right |
| 9304283 | a restore over the sender's folder overwrote accepted messages, and the sender stops | by its files, [the trial is at fault](w7-deleted-while-down.md) |
| 9712144 | the trial panics, since a snapshot gives a read error | the trial takes it that a snapshot has no faults |

## Fix

None yet.

## Test

Each seed is expected to fail in `crates/trial/tests/seeds.rs`. A change to the stream can give a seed another course.

## Cost

None.
