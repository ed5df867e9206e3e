# With two distant standbys, every other takeover takes 2.5 s

**Found by** an independent test of the clients.

## How it showed

It takes a round trip of about 200 ms, and readers without heartbeats.

## Cause

The first renewal has to open the second connection, and [a grant that is not renewed in 400
ms](lease-goes-to-a-frozen-standby.md) passes on.

## Fix

**Open, and not attempted.** A standby should open that connection while it waits.

## Test

`tests/open_bugs/clients/two-distant-standbys-take-over-late.py`.
