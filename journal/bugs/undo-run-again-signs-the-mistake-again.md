# An interrupted `undo` was undone by its second run

**Found by** an independent test of membership and keys.

## How it showed

At each of 7 points of interruption, the second run signed the mistake again.

## Cause

It went to the roster before the current serial, which the first run had raised.

## Fix

The target is synced in `unreported` before anything is signed, and the second run takes it from there. A repeated
command leaves one roster in the history.

## Test

`an_undo_that_was_interrupted_is_not_undone_by_its_second_run` in `crates/scree/tests/plain/forks.rs`.

## Cost

None.
