# Commands beside bulk

**Summary.** Beside a greedy bulk stream on a shared line, commands had a p99 of 300 to 1,070 ms. Bulk now goes in parts of 8 KiB, and only a round
trip and 10 ms of it are under way. The p99 is 37 to 64 ms, and bulk is as fast as before. Figures are simulated, on one seed, unless they say otherwise.

## The cause

A command already passed all bulk that had not left. With the bulk going the other way, where the two share no run of bytes, it still waited 50 to 110 ms
longer than alone: that is the line's queue. The rest came with the same direction. The router overfilled the line and resent 70 to 450 blocks in 12 s,
and the run is delivered in order. A batch of 128 KiB also takes 52 ms at 20 Mbit/s.

## The options

| Option | Outcome |
|---|---|
| Deliver the lanes apart | Not built. It leaves the queue and the losses on the line, and the router resends the oldest bytes first. It also changes `main`'s envelopes |
| The clock-free window of recalled backfills | Not tried. It bounds what is offered by twice what has left, and not what has left |
| **A window of the delivery rate times the least wait and a short queue** | Chosen, as in BBR. It needs nothing of the router. Parts and the window were not measured apart |

Commands go at 100 a second for 12 s, over the product's transports. The star has three relays and a round trip of 36 ms, and the other mesh 12 relays.

| Mesh, line, way | p99 alone, ms | Before | Paced | Bulk before, Mbit/s | Paced |
|---|---|---|---|---|---|
| Star, 20, along | 41 | 1,073 | 62 | 12.9 | 15.1 |
| Star, 20, against | 41 | 152 | 64 | 11.1 | 13.6 |
| Star, 100, along | 40 | 717 | 51 | 81.5 | 84.3 |
| Star, 100, against | 40 | 111 | 55 | 76.4 | 80.5 |
| Layered, 20, along | 19 | 659 | 44 | 12.0 | 13.5 |
| Layered, 100, along | 17 | 324 | 60 | 84.7 | 82.3 |

`main` alone, with both disks lost in turn and links that narrow, has the same history digest as before on three seeds. Backfills of live streams are not paced.

**The price is paid on bad paths.** Against the same load on `main`, paced bulk got 92% with 1% loss, 82% with 15 ms of jitter, 75% in its first 12 s on a round trip of 240 ms, and 65% on flapping
links. On a lone honest path it got 89% under `choke`, 51% under `throttle` and 39% under `drip`, in the first 40 s. A queue of 20 ms gained next to nothing there.

## A line that narrows

After a fall from 20 to 5 Mbit/s, the window is 176 ms of the line, but the router and the transports resend it for 700 ms. So parts that are overdue before a
live item give up their places, as a recalled backfill does. That alone took the p99 from 881 to 635 and from 676 to 453 ms on modelled links, and from 799 to 684 and
from 967 to 958 over the transports. On real processes of a busy machine it was 359 ms with it, and 667 and 904 without. The rest is in the layers below.

An item then goes again from its first part. So that no attacker can starve a stream by recalls, each flow must have completed an item since the last.

## Beside the full rate

`field` ran for 6 s with 4,000 results a second back. The p99 of so short a run is the cold start's, so the median stands in. It was 47 ms alone, and 53 with the results.

| The queue that bulk aims at | Median, ms | Bulk, Mbit/s |
|---|---|---|
| A quarter of the round trip, or 10 ms | 81 | 228 |
| A third of that | 58 | 165 |
| 20 ms times its share of the bytes under way | 67 | 216 |
| 20 ms times the square of that share | 51 | 101 |

The rule now is the first times that share. It was measured only under the next router, with 73 ms against 48 alone, and 206 Mbit/s.
**The target of 15 ms at the p99 is not shown.** One real run of 10 s on 16 busy cores had
371 ms against 132 alone, with 75 Mbit/s of bulk.

## Promise 4 against "never a fallback mode"

Corrupt relays can pose as a narrow path, and a pacer that believes them is never behind. Hiding the held bulk from the arbiter would so have given up promise 4 for
bulk streams. It is hidden only while the site has a third of an end's full line, or 110 Mbit/s. Bulk on a line of 20 Mbit/s then ran for 170 s with no packet in
a fallback mode. Behind narrow links between relays the modes take their turns, and commands waited up to 4.8 s in them. Those modes are not paced, since their proof allows no delay to steer them.

## Idle streams

Three idle streams cost about one core more in that real run (9.9 against 8.9), where 0.3 was the target. In the simulator they add 10,000 frames and 240 connections a second,
since the site `receiver` now keeps routes ready: 300 packets a second under `field`. Letting that router sleep was not built. Results are rare, so each would meet cold routes.

## The way back

A site with further streams collects records for its own packets. The mirror of the exclusions already carried cases both ways. It also says that it is back after a long
pause, as the receiver did. That gained nothing on 12 relays, where results resume within 0.4 s either way.
