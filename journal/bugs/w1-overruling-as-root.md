# W1, sequel: `scree reinstate --overrule` did not work as the guide has it

**Found by** somebody who tried to break an earlier fix.

## How it showed

Run as root on an empty data folder, it left files there that only root can open, while the unit runs the endpoint as `scree`.
Where the anchor is kept with the data, as under an earlier unit, it made a new anchor beside the config and overruled that.

## Cause

The command runs outside the unit, and as another user.

## Fix

As root it first becomes the data folder's owner. It takes the anchor in the data folder if there is no other.

## Test

The two tests named `overruling_...` in `crates/scree/tests/plain/storage.rs`, which failed without the fix. The first needs root, and does nothing without.

## Cost

None.

**Attacked.** By reading only, and nothing broke.
