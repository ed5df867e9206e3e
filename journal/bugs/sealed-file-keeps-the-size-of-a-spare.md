# A sealed file kept the size of a spare

**Found by** reading.

## How it showed

A file that was renamed and not yet shortened at a crash took up to 64 MiB until it was pruned, and `keep_bytes` counted only its records.

## Cause

Nothing finished that sealing.

## Fix

The scrubber shortens such a file when it opens it after a start.

## Test

`sealed_files_that_still_have_the_size_of_a_spare...` in `recovery/pruning.rs`.

## Cost

None.
