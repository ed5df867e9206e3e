# A member started on the roster of a stale or damaged copy

**Found by** an independent test of membership and keys.

## How it showed

A member was killed between its two copies of the log, and the group never had a leader again. With one flipped bit it
did not start (`member-does-not-start-with-one-damaged-log-copy`).

## Cause

The roster comes only from `published/`, on purpose, and that copy was mended after the group had opened.

## Fix

A start mends all copies first.

## Test

`a_member_whose_lasting_copy_is_damaged_or_gone_works_with_a_successor` in `crates/scree/tests/plain/withdrawals.rs`.

## Cost

None.
