# `--exec` hid why the read had failed

**Found by** an independent check of recorded requests.

## How it showed

After a restore, a gateway said only that its lease had ended. The refusal that names `scree reset-reader` was missing.

## Cause

The read, the program and the confirmations can each fail, and only the first error was kept.

## Fix

All are printed.

## Test

`test_a_refused_read_says_so_even_if_its_program_has_failed_too` in `tests/test_leases.py`. It failed without the fix.

## Cost

None.
