# W14: readers were told of a loss that was being refilled

**Found by** a tester of the clients.

## How it showed

A range had rightly been named as lost. The sender's files were put back, and the refill began. Each reader that overtook it got `DATA_LOSS` for the rest, and the status said the same.

## Cause

What was lost in an earlier session stayed so until each position was held.

## Fix

While a session is open, only its own answer ends a read. Otherwise the reader waits, and the refill turns to it. A lost range counts as a plain hole again as soon as the far end has sent a part of it.

## Test

`a_loss_is_no_longer_named_once_the_sender_has_got_it_back` in `recovery/losses.rs`, which failed without the fix. The finder's case passes with real processes.

## Cost

After each new session, a reader at a real loss waits until the sender has been asked.

**Attacked.** The finder's case passed. Two real losses beneath passing read errors were named at once and stayed the same, also after a restart of either end.
