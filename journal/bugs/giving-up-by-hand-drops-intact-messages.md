# Giving up a damaged end by hand dropped intact messages

**Found by** an independent test of the operator's procedures.

## How it showed

The stop named positions 61 to 80. The manual had whole files moved out, and the overrule accepted the greater loss.

## Cause

An order was not bounded by position, and the receiver could not cut its own log.

## Fix

An overrule has the receiver cut at the first damaged position. If the logs end earlier than the stop has shown, the stream
stops again. At first a log counted as far as its checkpoint, so the finder's case still failed. It now counts as far as its files.

## Test

`giving_up_the_receivers_damaged_end...`, `files_that_are_moved_out_after_the_stop...` and `a_greater_loss_than_was_shown...` in `recovery/overrules.rs`.

## Cost

A new verdict between the ends. The sender's damaged end is still given up by hand.
