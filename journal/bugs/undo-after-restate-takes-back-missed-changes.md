# `undo` after `restate` went back to the backup

**Found by** an independent test of the operator's tools.

## How it showed

A removed relay was linked again.

## Cause

The newest kept roster was the backup's.

## Fix

`restate` keeps the merged roster as the one before its own.

## Test

`restate_keeps_what_either_side_has_withdrawn_and_so_does_an_undo_after_it` in `crates/scree/tests/plain/forks.rs`.

## Cost

None.
