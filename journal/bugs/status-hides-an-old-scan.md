# The status hid how long ago the log was last read

**Found by** a review of the known issues.

## How it showed

A pass through a long log takes days or weeks. Damage beyond parity could lie unseen for that long, beside a status of 0.

## Cause

Nothing recorded when a pass ended.

## Fix

The register `unscanned` counts the hours of running since then, and `scree scan` ends a pass too. The status has `unscanned_hours`, and warns `scan_overdue` after 14 days. Damage that is a second old still cannot be known without reading.

## Test

The tests in `store/scan_age.rs`, and `a_copy_that_rot_could_take_unseen_is_a_warning` in `watch/findings.rs`.

## Cost

An idle log of over 6 TB needs a `scree scan` every two weeks to stay without the warning.
