# `member remove R1` removed R2

**Found by** an independent test of membership and keys.

## How it showed

An inventory named its relays R1 to R4, which became r0 to r3.

## Cause

The name was put in lower case, and then read as one of Scree's own.

## Fix

The operator's name comes first unless Scree's is spelt exactly. `scree member` refuses a name that fits two nodes, and
takes `node:r1`.

## Test

`a_name_that_is_like_one_of_screes_own_signs_for_no_other_relay` in `crates/scree/tests/plain/inventory.rs`.

## Cost

In such a mesh, scripts must write `node:r1`.
