# An overruled endpoint trusted a retired key

**Found by** an independent test of the stated limits.

## How it showed

A receiver lost its data, anchor and `published/`, was overruled, and output a message from a retired sender key.

## Cause

A missing log was taken for an empty one.

## Fix

An endpoint keeps a log from its first start, even an empty one. Without any record, `reinstate --overrule` is refused
until an operator has installed a charter. With the founding charter and neither data nor anchor, so is the start, since a
thief at the other end would ask for no overrule. [The design](../membership-lineage.md) says what remains.

## Test

`an_endpoint_that_has_lost_all_record_starts_only_with_a_charter_installed` in
`crates/scree/tests/plain/withdrawals.rs`.

## Cost

One more step after the loss of a whole machine that keeps its key.
