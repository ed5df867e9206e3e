# A new volume replaced a log that it knew nothing of

**Found by** an independent test of the operator's tools.

## How it showed

A restored offline CA without its log signed two harmless changes. `publish` took them, and a withdrawn key was back.

## Cause

Any volume with a higher serial was taken.

## Fix

An endpoint takes a volume only if its lineage has the last issue that the endpoint ran under. If the mesh brings
another, the endpoint does not confirm it, and reports `membership_behind`. See [the design](../membership-lineage.md).

## Test

`an_endpoint_neither_takes_nor_confirms_a_later_volume_that_has_missed_a_withdrawal` in
`crates/scree/tests/plain/forks.rs`.

## Cost

Relays still follow the newest volume, so the stream may stall until `restate`.
