# A pause of the receiver gave a healthy gateway's command to its standby

**Found by** reading the receiver for other breaches of [the ledger's rule](../the-ledger.md).

## How it showed

The receiver was stopped for 2 s while the holder had a command in hand. When it went on, the standby got the same command.

## Cause

The lease ran out by the receiver's clock while the renewals lay unread in its socket, and the standby's call was looked at first.

## Fix

The receiver times leases by a clock that leaves out each of its own stalls of over 0.4 s. The holder's own count is unchanged, so it still stops acting before any takeover.

## Test

`test_and_through_a_pause_of_the_receiver` in `tests/test_leases.py`. It failed without the fix.

## Cost

A takeover is later by any time for which the receiver was held up. A receiver with named readers wakes ten times a second.
