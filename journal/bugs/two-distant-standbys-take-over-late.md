# With two distant standbys, every other takeover takes 2.5 s

**Found by** an independent test of the clients.

## How it showed

It takes a round trip of about 200 ms, and readers without heartbeats.

## Cause

The first renewal has to open the second connection, and [a grant that is not renewed in 400
ms](lease-goes-to-a-frozen-standby.md) passes on.

## Fix

In both libraries a standby opens that connection while it waits, and keeps it in use. Seven takeovers then took 1.72 to 1.86 s.

## Test

`test_a_standby_opens_the_connection_for_its_renewals_while_it_waits` in `tests/test_handovers.py`.

## Cost

One more connection for each standby, with a call every few seconds.
