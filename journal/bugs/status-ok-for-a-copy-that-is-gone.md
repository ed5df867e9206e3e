# A file that came back short counted as a copy

**Found by** an independent test of the [fresh status](../fresh-status.md).

## How it showed

The receiver started with one sealed file cut to half. Both ends gave 0, the sender's disk was replaced, and 596 saved messages were lost.

## Cause

A start goes by the files' names, and the scrubber had yet to get there.

## Fix

The pass that opens each file after a start also compares its length with its name, and the log counts as a copy only once that pass has ended.

Rot within a file of the right length shows only when it is read. So the log also waits for the first pass of the scan, at 80 MB/s, for
up to 256 MiB. That begins with the oldest files, which the other end is likeliest to have pruned.

## Test

`a_file_that_came_back_short_is_mended_before_the_first_good_status` and `so_is_one_that_came_back_rotted` in `crates/scree/tests/plain/verdicts.rs`.

## Cost

After a start, `one_copy` lasts a second for every 10,000 files, and up to 3 s for the scan.

## What is left

Rot beyond those 256 MiB, or after the scan has passed, still goes with a good status until the scan comes by. A byte can rot just after any
read, so no status can rule that out. Reading all of a long log would only narrow it, and keep the status from 0 for hours after each restart.
So sealed files now have [parity](../local-parity.md), which makes such a file a copy all the same. `recovery/parity.rs` tests that.
Damage beyond the parity, or in the open file, is still unknown to the status until the scan comes by.

`scree scan` has an end read its whole log on demand, and the runbooks call for it. Making that a part of `scree drain` was rejected without being built: a drain is given the
sender's address alone, and an evacuation cannot wait days for a long log. `nor_does_it_without_one` in `recovery/parity.rs` is expected to fail.
The open file is now [read twice a minute](../the-last-nine.md#damage-that-no-scan-has-found).
