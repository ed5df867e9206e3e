# S4, sequel: a start on a full disk let a checkpoint go back

**Found by** the trial, on new seeds.

## How it showed

Seed 9704064. The receiver had signed for 91 and had pruned. After a start on a full disk and a power cut, its checkpoint had gone from 53 back to 4.

## Cause

Since [S4](s4-starts.md) a start is content with one copy of a register on a full disk. It left the other torn and unsynced, so a power cut brought back its old value, and that copy is read first.

## Fix

The start syncs the torn copy.

## Test

The seed, in `testing/trial/tests/seeds.rs`, which failed without the fix. So did its story, `a_register_does_not_go_back_after_a_start_on_a_full_disk` in `crates/log/tests/log.rs`.

## Cost

One sync in such a start.

**Attacked.** 300,000 runs of twelve starts each, with values that grow and shrink, full disks, failing syncs, crashes and power cuts, never gave an older value than a store or a start had given.
Without the fix the 1,000th did. The suite keeps 20,000 (`a_register_never_goes_back...`). The start [did not know a used-up quota](s4-quota.md) for a full disk.

Seed 11041808 showed a relative. A full disk tore the first writing of a small second copy, a backup with a torn first copy was restored over that, and the start was refused. A new second copy is now
always put in place whole (`a_second_copy_of_less_than_a_sector...`, which failed before).
