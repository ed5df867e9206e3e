# A start that borrowed the reserve repeated its seed

**Found by** reading.

## How it showed

No harm was seen. The first try may have noted the ring's salt, and entries with the second's own salt would then not all be its own.

## Cause

Both tries got the same seed.

## Fix

The second derives another.

## Test

`a_start_that_borrows_the_reserve_has_a_seed_of_its_own` in `store/reserve.rs`.

## Cost

None.
