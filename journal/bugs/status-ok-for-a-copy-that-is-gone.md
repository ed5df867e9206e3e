# A file that came back short counted as a copy

**Found by** an independent test of the [fresh status](../fresh-status.md).

## How it showed

The receiver started with one sealed file cut to half. Both ends gave 0, the sender's disk was replaced, and 596 saved messages were lost.

## Cause

A start goes by the files' names, and the scrubber had yet to get there.

## Fix

The pass that opens each file after a start also compares its length with its name, and the log counts as a copy only once that pass has ended.

Rot within a file of the right length still shows only when it is read. Reading a whole log first would keep the status from 0 for hours after each restart.

## Test

`a_file_that_came_back_short_is_mended_before_the_first_good_status` in `crates/scree/tests/plain/verdicts.rs`.

## Cost

After a start, `one_copy` lasts a second for every 10,000 files.
