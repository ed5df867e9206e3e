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

A restore that has missed a takeover, but no confirmation that reached the sender, still looks like a restart. Only
waiting for the sender at each grant could show it, and a standby has to take over while the sender is away.

## Test

`test_a_receiver_that_is_restored_on_an_idle_stream_takes_nobody_for_the_holder` in `tests/test_handovers.py`.

## Cost

The sender's copy is a sync later.
