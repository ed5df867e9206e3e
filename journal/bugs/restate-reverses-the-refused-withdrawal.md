# `restate` overwrote the offline CA's own withdrawals

**Found by** an independent test of membership and keys.

## How it showed

A restored offline CA replaced the sender, was refused, and was restated. The old key counted again.

## Cause

Each published change states all endpoints, and was applied over the roster.

## Fix

The two sides are merged against their common roster, and what either has withdrawn stays withdrawn. See [the
design](../membership-lineage.md).

## Test

`restate_keeps_what_either_side_has_withdrawn_and_so_does_an_undo_after_it` in `crates/scree/tests/plain/forks.rs`.

## Cost

`restate` refuses if no key of a node is left, or if both sides gave one name to different relays. It names the remedy.
