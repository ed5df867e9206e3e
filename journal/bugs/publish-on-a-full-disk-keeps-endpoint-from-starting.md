# A change on a full disk kept an endpoint from starting

**Found by** an independent test of membership and keys.

## How it showed

Each start ended with "does not go back to charter 1".

## Cause

The note of the serial needs no room, and the log does. The note is right, since it keeps withdrawn keys out.

## Fix

Such an endpoint first runs only its gossip, for up to 8 s, and starts once it has stored a log that covers its notes.

## Test

`an_endpoint_that_has_only_noted_a_change_fetches_it_before_it_starts` in `crates/scree/tests/plain/withdrawals.rs`.

## Cost

A start that is refused for an old charter or a withdrawn key takes 8 s longer. It has no admin address meanwhile.
