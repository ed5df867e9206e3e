# An entry under `[neighbours]` barred a restart

**Found by** an independent test of membership and keys.

## How it showed

The relay that it named had been linked and removed by `publish`.

## Cause

Only neighbours of the installed charter were excused.

## Fix

After any change, such an entry is ignored with a warning.

## Test

`an_address_for_a_link_that_has_come_and_gone_bars_no_start` in `crates/scree/tests/plain/withdrawals.rs`.

## Cost

A mistyped entry is an error only under the founding charter.
