# All nodes confirmed a withdrawal that none had applied

**Found by** an independent test of membership and keys.

## How it showed

A change was installed by hand, and a restored offline CA gave its serial to a withdrawal. `publish` counted 4 of 4, and
the withdrawn sender got a message output.

## Cause

Nodes skipped each change up to the serial of their charter, and confirmed by serial.

## Fix

An endpoint refuses a log and a charter of which neither builds on the other. A node confirms only the digest of the log
that it runs under. See [the design](../membership-lineage.md).

## Test

`a_log_that_knows_nothing_of_an_installed_charter_is_refused_until_that_is_taken_over` in
`crates/scree/tests/plain/forks.rs`.

## Cost

Endpoints' charter files and the roster have new formats.
