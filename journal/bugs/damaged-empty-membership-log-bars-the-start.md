# A damaged empty membership log barred the start

**Found by** an independent test of the operator's tools.

## How it showed

Before the mesh's first change, one bad byte in `published/` kept an endpoint from starting. The remedy that it named, the offline
CA's log, did not exist.

## Cause

The empty log has one copy, and an unreadable log was taken to hide changes.

## Fix

A file of just the empty log's length has no room for a change, and counts as empty. One of another length may be what is left of a
longer log, so it still bars the start, and the message now has a remedy for a mesh without changes.

## Test

`a_bad_byte_in_a_membership_log_that_holds_no_change_bars_no_start` in `crates/scree/tests/plain/withdrawals.rs`.

## Cost

None.
