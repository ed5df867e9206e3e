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

That left a takeover that never reached the sender. An independent test then showed that both gateways' renewals succeeded at once.
[Tokens now name their holder](../named-rollbacks-and-holders.md), so the successor's proves the restore, and the libraries resume
from what they had in hand when their lease ran out.

## What is left

The successor has died too, and the displaced gateway is a client of its own that ignores its lapsed lease. Both ends are then in exactly
the state of a plain restart, and the gateway sends what an undisplaced one would. Nor can anybody know what that successor had confirmed. If a grant waited for the sender, no standby would take over in an outage.

Two further mends were built, run against the tests, and dropped:

| Attempt | Outcome |
|---|---|
| Refuse a holder that comes with a token from before the restart, and has had more than is done | The expected failure passed. But four other tests failed, since it refuses every gateway that has a command in hand at a plain restart, a failover or a planned move. Its standby then repeats that command, so a common fault pays for a rare one. |
| Give that holder its old token back, so that the plant goes on refusing it | By reasoning, that stops the skip at a plant with one fence for all. But the libraries and `scree read` tell a possible restore by the new token, so they no longer repeated the batch in hand, and two more tests failed because the token did not rise. At a plant with a fence for each device, they would skip where they now do not. The repeat remains too. |

Only the program hears the plant's refusal. One that stops there, as both sample gateways do, skips nothing.

## Test

`test_a_receiver_that_is_restored_on_an_idle_stream_takes_nobody_for_the_holder` in `tests/test_handovers.py`.
Its case with the sender cut off and a silent successor is expected to fail.

## Cost

The sender's copy is a sync later, and has some 80 bytes more for each exclusive name.

`scree read` waits for the mark of the line in hand, and [pipelines are refused](../the-ledger.md).
