# `scree fleet` refused a monitor

**Found by** an independent test of keys and membership.

## How it showed

With the `--watch` right it got 403.

## Cause

It began with a PUT, which counts as an order.

## Fix

A viewer asks at `/fleet/call`, which shares any round of the last 30 s, so that it cannot load the relays.

## Test

`every_member_asks_for_certificates_and_rights` in `crates/scree/tests/plain/groups.rs`.
