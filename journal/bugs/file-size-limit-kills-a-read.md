# A limit on the size of files killed a read into a pipe

**Found by** an independent test that followed a review's leads.

## How it showed

Under `ulimit -f` of 50 MB, `scree read --max-age 600 | cat` died of SIGXFSZ without a word.

## Cause

The guard's second list lay at 64 MiB in a sparse file in memory, and the limit counts for that too.

## Fix

Each list goes just before or behind the last. A limit too small even for that is an error that names it.

## Test

`test_a_limit_on_the_size_of_files_does_not_end_a_read_into_a_pipe` in `tests/test_leases.py`. It failed without the fix.

## Cost

None.
