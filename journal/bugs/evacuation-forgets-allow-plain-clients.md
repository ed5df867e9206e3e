# An order before the unit's first start was lost

**Found by** an independent test of the operator's tools.

## How it showed

`scree reinstate --allow-plain-clients` reported success on the spare machine, which then refused plain producers.

## Cause

The command made an anchor beside the config. The unit then made an empty one beside the data, and that one won.

## Fix

An empty folder never hides an anchor that has files. For a data folder in `/var/lib/scree`, the command makes the anchor where the unit will look.

## Test

`an_order_is_not_hidden_by_the_empty_folder_that_the_unit_makes` in `crates/scree/tests/plain/verdicts.rs`.
