# Backlogs on narrow paths

**Summary.** [The new rules of admission](admission.md) and [the ring](ring.md) made two simulated cases slower. The causes were older
weaknesses of the mesh, and three changes there restore the rates. Nothing changes on the wire. All figures are simulated.

## A slow refill

`a_slow_backfill_ends` has until 100 s for 4.6 MB over 0.5 Mbit/s. The first guess was the time in each batch, but the refill was no larger.
The sender's status was, and it went with each packet of 4,000 bytes. And a probe, which waited behind the refill, now had that recalled, so 60 KB went twice.

| | end of the refill on 12 seeds, in s | late |
|---|---|---|
| 5d7c667 | 98.8-100.4 | 3 |
| with the new rules | 99.4-102.6 | 9 |
| a backlog's packets leave out a status for 4 s after it was acknowledged | 96.8-99.8 | 0 |
| **and a probe recalls nothing** | 96.8-98.4 | 0 |

The status cannot be left out for good, since a replayed one of another life displaces it. A changed status, a new far end and a packet with no data
waiting behind it always get it. So do those of the other two layers, whose answers are not told apart by serial.
The cost is that a displaced status, and a probe's news of a lost item, can come some seconds later. A shorter encoding of the status was not built.

## A sender that loses its disk among scapegoats

It used to lose its 9 MB of unsaved messages, and producers sent them again, with more. Now it has them in the ring, and takes nothing until they are saved.
So its backlog could only shrink, and any trickle passed for a router that works one off and may keep its turn.
A layer to whose backlog less than a tenth was added must now have worked off half, or carry the ample rate.

| the path's share, output 70 to 130 s after the restart | disk lost | disk kept |
|---|---|---|
| 5d7c667, 6 seeds | 43-70% | 56-71% |
| with the new rules, 6 seeds | 26-59%, three under a third | 56-70% |
| **with that rule,** and the status left out, 12 seeds | 40-60% | 66-74% |

The rule was not measured alone. Those runs had it in every turn, which took a batch that crosses by floods alone from 470 to 626 s. So it holds only until spreading has set a bar.
By reading, it costs a refill of two to ten minutes, below 110 Mbit/s, one round of the other layers.

**That left a regression:** those producers heard nothing for about three minutes, although the stream moved. A restart on a kept disk had always done that.
A lone sender now answers once a receipt covers all that either anchor has seen saved, and counts the rest of its backlog as accepted. It still waits for all of it if an anchor
is new, has gone back or was overruled, since nothing then says what an earlier life has called saved. So does a group after a cold election.

## Repeats after a restart

With the runs drawn anew, `it_is_used_again_after_a_power_cut_at_either_end` had a gap of 32 s. The sender sent all that it had not noted as saved, even if the grant's receipt covered it.
Those repeats were whole items, so they paid for a trickling router's turn, and output nothing. They are now skipped. The longest gap in the first 40 s was 27 to 36 s on three seeds, and is 11 to 16 s on six.

## The fourth flood

A stream's first session takes one round trip more, and later ones do not. It stays. By reading, until the receiver's anchor knows the sender, a second machine
with a copy of its key would be let in unasked, and what the first had accepted would be lost.
