# Rot after a file's last record was never mended

**Found by** `any_page_of_rot_is_read_through_and_then_mended`, which failed for it in 2 of 80 runs of 0.6.0.

## How it showed

A file that a start has sealed ends with a commit marker. Rot in only that went unnoticed, and used up one check of its column for good.

## Cause

A cursor stops at the last record.

## Fix

A cursor that reads from the device goes on to the end of a file that has parity.

## Test

`so_is_rot_in_the_marker_that_follows_the_last_record` in `log/tests/parity.rs`.

## Cost

None.
