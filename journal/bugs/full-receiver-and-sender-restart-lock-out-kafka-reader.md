# A full receiver could not meet a sender that had restarted

**Found by** an independent test of the disks.

## How it showed

A Kafka group was away until the receiver's disk was full, and the sender restarted. The group could then neither fetch its offset nor commit.

## Cause

A session waits until the last one's batches are written. They were dropped only for a backfill, and not after a failure to make a file.

## Fix

Any lack of room drops them, and lends the reserve to those that may already be on the disk.

## Test

`a_full_receiver_meets_a_sender_that_has_restarted` in `recovery/pruning.rs`.

## Cost

The sender sends those batches again.
