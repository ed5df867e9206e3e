# `Poll` said that nothing was confirmed

**Found by** an independent test of the clients.

## How it showed

It answered 0 after a restart until the sender was met, and after an upgrade until the next confirmation.

## Cause

0 also stood for unknown, and confirmations from the data folder or the sender never entered the anchor's record.

## Fix

It is `UNAVAILABLE` until that is known, and the record takes those in.

## Test

`test_poll_gives_no_confirmation_that_it_does_not_know` in `tests/test_handovers.py`.
