# W1, sequel: with saved messages lost, two receivers took turns for ever

**Found by** somebody who tried to break an earlier fix.

## How it showed

A standby receiver ran beside the first, and both lacked what the sender had pruned. The sender began 300 sessions in 20 s.

## Cause

The sender took no answer from a receiver with a loss, so that it would try the other. Once it had given up waiting, it followed whichever spoke last.

## Fix

A loss is a reason to change over only once, and the receiver of each new session gets its own 5 s to answer. Neither is fenced while the loss lasts.

## Test

`two_receivers_that_have_both_lost_messages_do_not_take_turns_for_ever` in `testing/trial/tests/recovery/standbys.rs`, which failed without the fix. The test after it shows that a receiver which has the lost part still wins.

## Cost

None.

**Attacked.** By reading only, and nothing broke.
