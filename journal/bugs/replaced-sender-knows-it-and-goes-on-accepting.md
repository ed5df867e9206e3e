# A sender that knew of its replacement went on accepting

**Found by** an independent test of membership and keys.

## How it showed

It accepted messages that were never saved, and `/readyz` was 200. A replaced member likewise advised replacing the
healthy ones (`replaced-member-advises-replacing-the-healthy-ones`).

## Cause

An endpoint without its key was not told of the change.

## Fix

It is told, ends all calls as UNAVAILABLE, claims no lead, and reports only `retired`. Gossip goes on, so an `undo`
brings it back.

## Test

`a_sender_that_has_lost_its_key_accepts_nothing_and_says_so_until_that_is_undone` in
`crates/scree/tests/plain/withdrawals.rs`.

## Cost

A retired receiver no longer serves what it has. A sender that is cut off still cannot know.
