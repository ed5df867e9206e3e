# A full btrfs disk barred the start

**Found by** an independent test of the disks.

## How it showed

Other files had filled the receiver's disk. Each start failed with ENOSPC, beside a reserve of 17 MB.

## Cause

A start writes each register again, which takes room on a copy-on-write disk, and it opened the reserve last.

## Fix

A start that finds the disk full empties the reserve and begins again. Pruning writes its watermarks within the reserve too.

## Test

`a_start_needs_no_free_space_where_each_write_takes_some` in `recovery/pruning.rs`.

## Cost

Such a start reads its log twice.
