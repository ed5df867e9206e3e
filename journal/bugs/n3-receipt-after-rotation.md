# N3: a quiet stream gave receipts under a retired key

**Found by** the check of the promises.

## How it showed

After the receiver's key was rotated and retired with nothing new sent, producers still got the old key's receipt, which `scree receipt verify --charter` refuses.

## Cause

The sender took a receipt only if its position was higher than the last.

## Fix

It also takes one for the same position with another signature.

## Test

`a_quiet_stream_gives_receipts_under_the_receivers_new_key` in `crates/scree/tests/plain/membership.rs`.

## Cost

None.

**Attacked.** The script passes, and a reading found nothing.
