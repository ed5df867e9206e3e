# A long hunt in a vast mesh

**In short.** A mesh of 20,000 relays stalled for seconds once the hunter had been at work for half a minute. The honest
paths were all still there. The sender's search had settled on one or two of the receiver's neighbours, and when their
links failed it jammed and blamed the honest relays before them. A *toll* on the relays that the search uses most now spreads it, and p99 over 100 s went
from 2.0 s to 58 ms.

**Since then.** It has run [on real machines](#on-real-machines), where 20,000 relays had a p99 of 94 ms over 100 s.

The *hunter* keeps corrupting the busiest honest relays. A *door* is an endpoint's neighbour, a *lane* is a route that the stream
depends on, and a *scout* tries another. Figures are simulated, with cheap signatures, at 40,000 messages a second on the
job of `scree-lab draw --machines 100`. Except in the result's first row, corrupt relays that flood were given another attack, to save time.

## What was there

The explanation so far was that the hunter eats the honest relays behind the doors, and that healed relays keep their
strikes. So I first had a copy of the simulator print what only it knows: every 5 s, the live paths that share no relay.

| seed 7402, second | 5 | 20 | 35 | 50 | 60 |
|---|---|---|---|---|---|
| such paths of honest relays | 9 | 7 | 7 | 9 | 7 |
| the best one's round trip, ms | 31 | 34 | 31 | 31 | 29 |
| the receiver's doors that deliver nearly all, honest or not | 19 | 20 | 20 | 20 | 20 |
| those of them that the sender trusted | 8 | 1 | 1 | 1 | 2 |
| such paths of relays that it trusted | 3 | 1 | 0 | 1 | 1 |

Nothing wore out but the sender's knowledge. A scout tries the cheapest new link and goes on by the best known way, and so
nearly all ended at the same few doors. Finding another takes three strangers in a row, which never came out cheapest.
The sender's own doors stayed known, presumably since it watches those links itself. Strikes fade as they did before.

## A toll

The remedy is a price for crowding, which is highest at whatever cut the known routes share, and needs no notion of a door.
The *valley*, which is the part of a vast mesh that the sender plans with, already had one: a round trip for a relay that had carried lanes in the last 20 s. Scouts did not pay it.

In the planner's sums, a relay now costs its share of the recent packets times the toll, which is in round trips. The half-life
says how recent. For these trials each link had 2 ms more delay each way.

| toll for lanes' packets, for scouts | half-life, s | p99 of 40 s on two seeds, ms |
|---|---|---|
| none | | 1,733 / 1,782 |
| 6, 6 | 0.25 | 112 / 134 |
| 3, 3 | 0.25 | 82 / 107 |
| 3, 3 | 1 | 394 / 1,063 |
| 6, 0 | 0.25 | 158 / 1,664 |
| 0, 6 | 0.25 | 84 / 148 |

**I chose the second row, and it was wrong.** It showed when I left the receiver a single door. All lanes pay the full toll there
for ever, so the search spent itself on the 31 dead doors, and none on ways to the live one. A toll on scouts alone
cannot do that, since it falls as they leave.

| tolls, with one door whose link stays up | p99 of 15 s on three seeds, ms |
|---|---|
| before all this | 1,421 / 4,098 / 3,064 |
| with the changes below, and no toll | 258 / 6,484 / 128 |
| 6, 6 | 7,471 / 10,945 / 4,139 |
| 0, 6 | 628 / 3,602 / 109 |
| **0, 4** | 101 / 250 / 119 |

## The jam

With the longer links and 17 of the 100 machines lost, the toll was not enough: p99 was 0.8 to 13 s. Held to three copies it was 0.2 to 0.8 s,
so the sender was harming itself. A trace showed how. It wanted six lanes and knew two or three routes, so the others shared their links, or crossed links that were known
to be down. Relays held packets for the dead link, filled up, and refused more. Each refusal counted against an honest relay,
until no proven route was left.

For these trials the hunter was also twice as fast, and the tolls were 6 and 6. Seeds differ more than most rows do.

| change | p99 of 25 s, ms, seeds 5 / 6 | seeds 5 / 7 / 8 / 9 |
|---|---|---|
| none | 1,603 / 1,803 | |
| more scouts while starved, and none in pairs | 1,373 / 1,108 | |
| A: no blame for a jam behind an outage, and one doubt for a run of excuses | 1,352 / 181 | |
| B: no lane over a dead link, nor a third on one link | 1,349 / 303 | |
| A and B | 931 / 175 | |
| that, with no second lane on a link, and more scouts while starved | | 166 / 147 / 637 / 269 |
| that, and a scout in the place of a missing lane | | 594 / 151 / 524 / 154 |
| that, with a doubt for every excuse again | | 228 / 150 / 451 / 212 |
| the last but one, planning round used links and not stopping at them | | 294 / 147 / 196 / 182 |
| **as it stands**, with soundings and tolls of 0 and 4 | | 614 / 157 / 178 / 151 |

An *excuse* is a relay's word that it could not pass a packet on. The rule about a run of them did nothing that I could see, and is left out. The first two lanes may still share a link. Forbidding
that was a little better here and with two doors, and worse with one (205 / 1,326 / 201 against 112 / 411 / 116).

Only the rule about jams applies to smaller meshes too. Geometric means of p99, without it and with it:

| `calm` | `corvane` | `hunter` | `wide-area` | `long` | `patchy` |
|---|---|---|---|---|---|
| 29.6, 29.6 | 38.5, 38.9 | 44.9, 44.5 | 361, 314 | 163, 152 | 139, 144 |

`calm` and `long` had three seeds, and the others six. Lone paths among 600 relays gave the same figures either way. Among 3,000 relays
with sinkholes they were found within 4.7 s with the toll and the rule, and 7.6 s without, and were used about as well.

## Result

On seeds that took no part in the choice, but for 7402. The change includes the soundings, which came in meanwhile.

| 20,000 relays | s | p99 before, ms | now |
|---|---|---|---|
| the job as drawn, seeds 7402 / 21 / 22 | 100 | 2,386 / 2,189 / 1,638 | 54 / 55 / 65 |
| 2 ms more on each link | 60 | 1,355 / 1,924 | 143 / 163 |
| 4 ms more | 60 | 3,275 / 2,634 | 207 / 200 |
| 2 ms more, and 17 machines lost after 10 s | 60 | 5,030 / 4,399 | 520 / 564 |

A last check, after the changes for lone paths had come in too, ran 60 s on seeds 7402, 31 and 32. It gave 51 / 50 / 52 ms, and 144 / 188 / 171 with
longer links and lost machines. The single door gave 89 / **4,387** / 183, so its second seed is no better than at the start. I did not trace that.

**What is left.** After the loss of machines there are still stalls of up to a second. Held to three copies, those runs gave 227 and 471 ms,
so further copies may cost more than they bring there, though with 4 ms more they helped (282 / 269 without). The sender trusts 4 to 6 separate paths, where some 16 would serve.

## On real machines

At 9db4595, one run each, on new seeds. "Before" was on other machines, and those runs lasted 36 to 40 s, but for the last row's.
[scale.md](first-router-at-scale.md#many-machines) has the setting.

| | s | saved a second, before | now | p99 before, ms | now |
|---|---|---|---|---|---|
| 100 machines, the network's own delay | 100 | 40,013 | 39,993 | 247 | 94 |
| with 2 to 5 ms added to each link | 60 | 37,798 | 39,942 | 1,896 | 260 |
| 297 machines, own delay | 60 | 40,146 | 40,001 | 392 | 104 |
| with the added delay | 60 | | 40,008 | | 298 |
| four sites with loss, two seeds | 60 | 34,434 / 37,588 | **36,807 / 37,466** | 4,321 / 2,611 | **5,788 / 4,338** |
| 100 machines, of which 17 are destroyed | 120 | about half, from 8 s after the loss | 39,998 | | 169 |

The stalls are gone: in 100 s no message waited over 0.2 s after the warm-up. The four sites gained nothing, so something else holds them back, which I did not find.
