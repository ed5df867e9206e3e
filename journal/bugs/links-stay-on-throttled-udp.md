# A link left working TCP for dead QUIC, and missed a throttle on the way back

**Found by** an independent test of the mesh, on real processes.

## How it showed

Behind a policer that let 8 kbit/s of UDP through, the stream stood for 56 to 134 of 170 s, though TCP was open. And with
only the sender's incoming UDP held to 50 packets a second, its links never moved, and carried about 3% of what TCP did.

## Cause

The dialler judged only the bytes that it sent. A handshake was enough to take the link from TCP, and even counted as a
period without strain. TCP then lost its trials, since a quiet mesh sent little more than that handshake.

## Fix

The dialler also judges what comes back (`select/fallback.rs`). Nothing changes on the wire, and the callee may be old.

- Gaps in the numbers of the far end's authentic packets are strain, as our own cuts are.
- Only a period with an answer relieves strain. Connections that keep ending before they have had one add to it.
- Where QUIC carried a trickle, TCP also wins by being answered more often.
- After TCP's stay QUIC is on probation. If it gets under a third of TCP's answers, TCP is back after one period, for twice as long.

| real processes, on busy cores | before | after |
|---|---|---|
| 8 kbit/s: stoppages of over 5 s, in 170 s | 56 to 134 s | 0, 5, 6 and 7 s |
| 50 packets a second: 100,000 messages, which take 28 s unhindered | 219 s | 29 s |

A first version had no probation, and let any round relieve strain. It stood for 60 and 103 s.

QUIC can be measured only by using it, so each return to it still costs such a link a few seconds. The stays between them double
from 32 s to 17 minutes. A link whose traffic falls just as it returns to QUIC tries TCP once more for nothing.

## Test

In `fallback.rs`: `a_policer_on_the_way_back_alone_brings_a_trial_and_light_loss_there_none`,
`a_link_with_little_to_send_stays_on_tcp_while_quic_carries_only_handshakes` and
`quic_gets_a_link_back_from_tcp_only_if_it_is_answered_about_as_well`. In `quic/tests/lines.rs`:
`a_dialler_sees_how_many_of_the_far_ends_packets_are_lost`.
