# A charter of another fork revived a key

**Found by** an independent test of membership and keys.

## How it showed

A restored offline CA's charter 2 was installed at nodes that had serial 4, and a withdrawn key carried the stream.

## Cause

The log was applied only above the serial of the charter, and nothing compared what lay below.

## Fix

Start, reload, install, publish, check and verify all go through `Standing`, which applies the whole log and refuses a
contradiction. An endpoint notes its last issue by digest. See [the design](../membership-lineage.md).

## Test

`a_charter_of_another_fork_is_taken_by_no_install_reload_or_start` in `crates/scree/tests/plain/forks.rs`.

## Cost

An endpoint whose charter and log already contradict each other does not start until it gets a restated charter.
