# Mended damage let the log outgrow `keep_bytes`

**Found by** an independent test of the disks.

## How it showed

One byte had rotted in each of ten files, and was mended. The log then grew to 55 MiB for a limit of 40, and the disk filled for good.

## Cause

Of files that overlap only one counted, and the walk met the small mend before the file that it lay in.

## Fix

Each file counts by the share of its positions that no later one has.

## Test

`a_file_still_counts_once_a_record_in_it_has_been_written_again` in `crates/log/tests/log.rs`.

## Cost

None.
