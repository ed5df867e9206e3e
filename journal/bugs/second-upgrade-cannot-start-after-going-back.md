# A second upgrade could not start after going back

**Found by** an independent test of the operator's tools.

## How it showed

A change was published after the first upgrade. The earlier program then ran, and restated the mesh. After the second
upgrade both ends refused to start, and no `restate` helped.

## Cause

The note of that change had stayed, and no log had its issue any longer.

## Fix

A note is void once the endpoint has run under a later issue that has no digest. This version takes no such issue, so
only an earlier one can have.

## Test

`an_issue_that_an_earlier_version_has_since_passed_over_bars_no_start` in `crates/scree/tests/plain/withdrawals.rs`.
