# A restored receiver took a displaced gateway for the holder

**Found by** an independent test of the clients.

## How it showed

A group was restored from snapshots that had missed only a takeover and some confirmations. The displaced gateway kept
its place, and the commands that the plant had refused it were skipped. A single receiver was alike.

## Cause

No message had come since the snapshots, so the handshake saw a restart.

## Fix

The sender's copy now has only confirmations that the receiver has synced. A copy beyond the receiver's record therefore
proves a restore, and exclusive names are treated as after a lost site. No token counts before that copy has come.
Fencing the holder at every start was not chosen, since a lone gateway would repeat commands each time.

That left a restore that had missed a takeover but no confirmation. So the copy now has each name's holder too, as a second
entry in the same table, and a later holder there proves a restore as well.

## What is left

A takeover that never reached the sender, and whose record was then lost with every disk of the receiver. Both ends are then in exactly
the state of a plain restart, and the displaced gateway, if it was frozen, sends what an undisplaced one would. Any rule treats the two
alike, and each other rule breaks a promise in the common case. If a grant waits for the sender, no standby takes over in an outage. If
each start fences the holder, a lone gateway repeats commands at each restart.

## Test

`test_a_receiver_that_is_restored_on_an_idle_stream_takes_nobody_for_the_holder` in `tests/test_handovers.py`.
Its case with the sender cut off is expected to fail.

## Cost

The sender's copy is a sync later, and has some 80 bytes more for each exclusive name.
