# `undo` reached only 19 changes

**Found by** an independent test of membership and keys.

## How it showed

The first of 20 changes could not be taken back.

## Cause

The 20 kept rosters included the present one.

## Fix

21 are kept.

## Test

`undo_takes_back_the_last_20_changes` in `crates/scree/tests/plain/forks.rs`.

## Cost

None.
