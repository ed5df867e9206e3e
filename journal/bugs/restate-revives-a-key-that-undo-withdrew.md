# `restate` revived a key that `undo` had withdrawn

**Found by** an independent test of the operator's tools.

## How it showed

A restored offline CA took back a next key with `undo`. The `restate` that `publish` then asked for brought it back, and
its holder signed a receipt that counted.

## Cause

`undo` retires no key, so that a change can be signed again, and a merge kept only retirements.

## Fix

A merge also retires each key that the offline CA has had since the common roster, and has no longer.

## Test

`restate_brings_back_no_key_that_an_undo_has_withdrawn` in `crates/scree/tests/plain/forks.rs`.
