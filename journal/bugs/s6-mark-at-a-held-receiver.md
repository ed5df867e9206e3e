# S6, sequel: a confirmation with a mark waited for ever at a full receiver that held its readers

**Found by** a tester of the clients.

## How it showed

The guide's cure for such a receiver is to read with `allow_behind` and confirm. Both clients send the mark, and that call never returned.

## Cause

The mark was checked by a reader that was held like any other.

## Fix

It is checked against what the receiver has, as for a read that may be behind. As before, nothing is confirmed until a sender has agreed with that log.

## Test

`a_mark_can_be_confirmed_while_readers_are_held` in `plain/reading.rs`, which failed without the fix. The finder's case passes.

## Cost

None.

**Attacked.** The finder's case passed. A receiver on an old backup confirmed nothing while the sender was away, and afterwards took true marks and refused a false one.
