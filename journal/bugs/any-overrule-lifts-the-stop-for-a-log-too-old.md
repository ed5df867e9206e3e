# Any overrule lifted the stop for a log that is too old

**Found by** reading, and then a story.

## How it showed

A receiver got an abandoned folder of format 1, whose place the sender had pruned, and an overrule before the ends had met. It went on
without the stop that asks whether that folder is of this history, and served ten abandoned messages. An anchor of another stream beside an empty
folder was passed over in the same way.

## Cause

An order recorded the loss that it was shown, and these two stops name no loss.

## Fix

They now show a *pairing*, a digest of the two streams and of the older folder's mark. An order covers only the pairing of the last stop, so it
does not cover another folder that ends at the same position either. It keeps what an earlier order has covered of a loss, and the reverse, or two
stops in a row would undo each other's orders. Only the sender judges orders now, so either end can vouch for either folder.

## Test

`an_order_vouches_only_for_the_old_log_that_a_stop_has_shown` in `recovery/upgrades.rs`, and `an_earlier_order_joins_no_other_stream...` in
`recovery/overrules.rs`.

## Cost

Two bytes in the receiver's status while it has an order, which were its last. So the digest has 16 bits, and one wrong folder in 65,535 would
pass under an order that was given for another.
