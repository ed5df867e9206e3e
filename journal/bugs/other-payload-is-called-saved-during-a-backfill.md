# Another payload passed for saved during the sender's backfill

**Found by** an independent test of the disks.

## How it showed

A call without a bookmark sent another payload under a used number, and was told that it was saved.

## Cause

The comparison stepped over a hole that was being backfilled as if it were pruned.

## Fix

If the held part of the log does not have every repeat, the comparison waits at each hole that is neither pruned nor lost,
and has it backfilled first.

## Test

`another_payload_for_a_message_in_a_hole_waits...` in `recovery/clones.rs`.

## Cost

Such a call waits for as long as the receiver is out of reach.
