# The low watermark was taken for the first kept position

**Found by** an independent test of the disks, and one of the operator's procedures.

## How it showed

After a downtime, `Describe` and Kafka called positions pruned that the receiver still served. After a rollback, a reader
without a mark was let through at such positions, and skipped ten messages (`plain-reader-skips-after-a-rollback`).

## Cause

The sender can raise the receiver's low watermark. That means "not backfilled", and was read as "not held".

## Fix

The first kept position comes from what the receiver's log holds.

## Test

`what_the_receiver_still_holds_after_its_downtime...` in `recovery/losses.rs`, and `a_reader_needs_a_mark_for_as_long...` in
`recovery/overrules.rs`.

## Cost

None. The sender still prunes by its own running time, so those messages have one copy.
