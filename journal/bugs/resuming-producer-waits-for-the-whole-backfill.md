# A resuming producer waited for the sender's whole backfill

**Found by** an independent test of the disks.

## How it showed

A producer that resumed at its last message was still held after 50 s.

## Cause

Its lookup never told the backfill where it waited.

## Fix

All three lookups at the sender ask through `Store::note_awaited_back`, for 64 positions at first and for more the further
back they have come.

## Test

The finder's case takes 4.3 s on real processes. The repository has no test of it yet.

## Cost

A search far back takes a few more round trips.
