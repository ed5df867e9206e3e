# S1: on a slow disk the refill never ran

**Found by** the review of 96a3072.

## How it showed

With syncs of 60 ms at the receiver and a named reader confirming, an emptied sender had got 0 of 10 MB after 45 s. The stream stayed on one copy.

## Cause

A tending went before any refill, and was due again 100 ms after it began. Once it took that long, nothing else got the background worker.

## Fix

After each tending the refill goes first for as long as the tending took, whether this end gives or takes. The same case now ends in 3 s.

## Test

`a_backfill_advances_although_each_chore_outlasts_the_tending_period` in `recovery/backfills.rs`, which failed without the fix.

## Cost

During a refill on a slow disk, checkpoints, pruning and scrubbing come about half as often. Nothing changes while a tending takes under 50 ms.

**Attacked.** Its script ends in 2 s. A reading of the schedule found no other way to starve the refill.
