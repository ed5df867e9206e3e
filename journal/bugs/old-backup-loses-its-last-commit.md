# An old backup lost its last commit

**Found by** an independent test of the documented limits.

## How it showed

A backup from 96a3072 had caught a write during its sync, and the sender had pruned that position. After the overrule it was called lost.

## Cause

The operator had vouched for a log that is too old to compare, and the sender still had its last write dropped as unconfirmed.

## Fix

That stop now names the last write too, and the overrule keeps it.

## Test

`an_overrule_keeps_the_last_write_of_a_backup_that_is_too_old_to_judge` in `recovery/upgrades.rs`.

## Cost

The operator's word now covers a write that the stream may have gone on without. That takes a lost sync at the receiver and a lost disk at the sender together.
