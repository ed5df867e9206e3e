# An endpoint that is restored whole trusts a key that was retired since

**Found by** reading the stated limits.

## How it showed

Put back from a backup of all its folders, a single endpoint accepts a retired key of the other end until it hears a
newer membership log. So does a group of which most members are put back together.

## Cause

It has exactly the bytes of a machine that was only switched off.

## Fix

**None is possible:** see [the argument](../membership-lineage.md#what-no-endpoint-can-know). Publish to it at once.

## Test

`an_endpoint_that_is_restored_whole_trusts_no_key_that_was_retired_since` in `crates/scree/tests/plain/withdrawals.rs`,
which is expected to fail.
