# One hung read made the next start load the log

**Found by** an independent test of the disks.

## How it showed

A read of the scan hung at a single receiver for a minute. Its next start took 2,731 MB.

## Cause

The same thread takes the checkpoints.

## Fix

The commit worker takes one that is 128 MiB late. The same start takes 100 MB.

## Test

`a_read_that_hangs_does_not_hold_up_the_checkpoints` in `recovery/pruning.rs`.

## Cost

While a read hangs, a commit waits for a checkpoint now and then. Nothing is pruned or backfilled meanwhile, which the status reports.
