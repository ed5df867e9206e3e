# Leave for plain producers made the sender forget a rollback

**Found by** an independent test of the upkeep procedures.

## How it showed

`--allow-plain-clients` was given at a sender group after a rollback. The receiver's site was then replaced, and a reader from before the
rollback skipped ten messages without a word.

## Cause

The order cleared both demands at either end. The sender's copy of the reused positions is what a new receiver goes by.

## Fix

The order clears only the demand of the end that it is given at.

## Test

`leave_for_plain_producers_keeps_the_senders_copy_of_a_rollback` in `recovery/anchored.rs`.

## Cost

None.
