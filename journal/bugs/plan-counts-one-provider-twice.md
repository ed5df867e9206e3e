# `plan` counted one provider three times

**Found by** an independent test of membership and keys.

## How it showed

Acme, ACME and acme gave three providers that must fall. An inventory with semicolons or tabs was also refused.

## Cause

Texts were compared as typed, and only commas were tried.

## Fix

Case and spacing are ignored wherever outages are counted. The delimiter is the one that gives the most known columns.

## Test

`a_provider_counts_once_however_it_is_spelt` and `semicolons_and_tabs_are_read_like_commas` in
`crates/scree/tests/plain/inventory.rs`.

## Cost

None.
