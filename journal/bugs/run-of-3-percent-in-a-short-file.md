# A run of 3% was beyond a short file's parity

**Found by** an independent test of storage.

## How it showed

2.5% of a file of 250 KB was overwritten, from within a block, and messages were lost without the other end.

## Cause

Two rows of checks cover 3.1% in whole blocks. A run that begins within a block touches one more.

## Fix

A file under about 6 MB gets one more column where it needs one. The number of checks in the table says which shape a parity file has, so those of format 6 still mend their files, and are then made anew.

## Test

`a_run_of_3_percent_is_mended_in_a_file_of_any_length` in `log/tests/parity.rs`, and `a_backup_of_format_6_is_whole...` in `plain/versions.rs`.

## Cost

Up to 8 KiB more for each short file. It is part of format 7.
