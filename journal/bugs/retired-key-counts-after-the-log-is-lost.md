# An overruled endpoint trusted a retired key

**Found by** an independent test of the stated limits.

## How it showed

A receiver lost its data, anchor and `published/`, was overruled, and output a message from a retired sender key.

## Cause

A missing log was taken for an empty one.

## Fix

An endpoint keeps a log from its first start, even an empty one. Without any record, `reinstate --overrule` is refused
until an operator has installed a charter. A start on the founding charter without data does not count as a record. [The
design](../membership-lineage.md) says what remains.

## Test

`an_endpoint_that_has_lost_all_record_is_overruled_only_with_a_charter_installed` in
`crates/scree/tests/plain/withdrawals.rs`.

## Cost

One more step after the loss of a whole machine that keeps its key.
