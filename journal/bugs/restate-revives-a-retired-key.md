# `restate` skipped a retirement

**Found by** an independent test of membership and keys.

## How it showed

After the restored offline CA's log had been moved away, `restate --published` brought a retired key back.

## Cause

It took all published serials below the start of its own log for known.

## Fix

It finds the last roster that the published lineage builds on, and merges from there. See [the
design](../membership-lineage.md).

## Test

`restate_keeps_what_either_side_has_withdrawn_and_so_does_an_undo_after_it` in `crates/scree/tests/plain/forks.rs`.

## Cost

None.
