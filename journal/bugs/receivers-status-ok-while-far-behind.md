# The receiver's status was good while it was far behind

**Found by** an independent test of the [fresh status](../fresh-status.md).

## How it showed

The receiver gave 0 while it lacked 17,000 messages that had been accepted over 10 s before, and the sender reported `trickle`.

## Cause

The sender's findings of a stall were listed as harmless to the copies, or as known to both ends. The receiver cannot know what it has yet to get.

## Fix

The sender answers that the stream is behind, and the receiver warns of it.

## Test

`test_the_receiver_is_not_well_while_it_lacks_what_was_accepted_long_ago` in `tests/test_verdicts.py`.
