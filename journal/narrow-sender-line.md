# When the sender's line is narrow

**In short.** The seconds that were measured on 23 capped machines were single producers', so spent outside the mesh, and did not come back: the same code had a p99 of 92 and 101 ms.
But the router did handle a full line badly. It sent whole queues twice, outside its pace, and put a backlog on one lane. Both are mended, **and the targets for a line of 600 Mbit/s and for pauses are still missed.**

Rates are in MB/s. *Simulated* is with the real QUIC code, and on a line of 600 Mbit/s with `--machines host32` too. Each figure is one run, and a p99 there varies by half between runs of nearly the same code.

## The machines

**The question, written before the runs.** The mesh saves messages in order, so all that are accepted together wait equally long. Yet in [the capped runs](new-path-on-machines.md#with-paced-shards), single producers waited
for seconds while the median of the same tenth of a second was 0.2 s, under 5d7c667 too. Does a sender that fills its cap make its clients' connections lose packets, and where?
A few machines can show how the cap treats other traffic. Only the 23 can show what the router does behind it.

| of the earlier runs | 5d7c667 | c98b9259 |
|---|---|---|
| p99, ms | 322 / 665 / 1,136 | 165 / 718 / 4,354 |
| tenths of a second, of 160, in which a message waited 120 ms longer than their median | 3 / 54 / 97 | 0 / 37 / 160 |

**My guess was wrong: the cap does not touch the clients.** On four machines it was a queue of 50 ms that drops at its tail, like the rigs' lines. At 1.5 Gbit/s it lost 46% of small datagrams, and those to the client's machine lost none.

On 23 fresh machines, capped, 5ae2a426 then had 71 / 92 ms on the seed that had 277 / 4,354, and 69 / 101 on the one that had 84 / 718. The path's round trip was 43 ms.
The sender's machine passed about 100,000 packets a second, of which the sender's datagrams were under 3,000. Nearly all others were the 100 producers' and their answers, through one tunnel.
So the likely cause is that tunnel, on a machine that had become slower, and TCP's backoff on single connections. **That is inferred, and was not reproduced.**

## What traces of a full line showed

I printed the router's state ten times a second, with the bytes that it planned and those that were really offered to neighbours.

| cause | seen | mend |
|---|---|---|
| The origin's own links seem stalled once the line overflows, and each one's whole queue slides to another exit | 38 planned and 105 offered, on a line of 70 (real); 72 and 143 (simulated) | Near the line's width such repeats are charged to the pace, and stop at 8 ms of it. The router resends the rest if parity cannot stand in |
| The window grows with the queue and the losses that it causes | 11 MB, where the path holds 3.5 | At most 1.6 round trips of the known width |
| Without parity, data takes one lane | a failure lost 40 packets of 71, and filled the line of the relay on the detour | Behind a full line, up to five lanes take turns. Doing so behind any backlog kept a rare dropper from standing out |
| Packets on a detour are sent again | 15% of a backlog's packets | Behind a backlog there is no hopeful resend, and up to one round trip more of patience |
| Large packets meet 8 to 14 ms on a line that has room, which passed for a full one | pace 55 to 60 while pings met 1 to 6 ms (real) | The data's gauge tolerates twice the pings' queue |
| A cut is repeated before it can show, and a width that was measured too low stays | 30% less for 200 ms, to drain 26 | The width follows what passes. Taking the last cut off the queue (c8dbf2d3) is in the figures below, but was not kept: a suspected dropper then carried 52% of a test's stream for 37%, where 50 are allowed |

## What each gained

`field`, offered 140,000 messages a second, simulated. The stream's bytes are 3% more than the payload, and the line passes about 117.

| each with those above it | acknowledged | resends a second |
|---|---|---|
| before | 87 | 128 |
| several lanes | 94 | 147 |
| patience | 101 | 55 |
| the data's gauge at three times the queue, and a width that follows | 108 | 49 |
| not kept: no parity for the oldest resend, and steps of 4 to 6% beyond the width | 98 to 103 | 52 to 59 |

`field --line 600`, simulated, on two seeds. The start is a backlog on a line that is not known yet.

| | worst second of the start, p99 in ms | median from 4.5 s on | p99 |
|---|---|---|---|
| before | 387, 778 | 85, 104 | 209, 189 |
| the four changes above | **1,204, 1,417** | 120, 107 | 342, 340 |
| and steps of 4% | **1,581, 1,294** | 200, 75 | 444, 154 |
| and bounded repeats, the window, the cut, and steps that grow with the backlog | 385, 469 | 73, 76 | 210, 196 |
| that, with the data's gauge at twice the queue (kept) | 385, 469 | 78, 69 | 177, 154 |
| that, with the gauge as it was | 385, 469 | 71, 72 | 114, 223 |

So the looser gauge and the patience alone made it worse: the strict gauge had been hiding the repeats. The last four changes were not measured apart. The last three rows do not differ beyond chance, and I chose by the real trace.

## Three tests

**32 kbit/s over TCP.** The ladder left 6 s of packets on the link. Spreading's feed waited behind them, took that for silence, and closed a connection that was confirming packets all the while. Now it keeps one that does, and the gap is 24 s for 31.

**The receiver's return.** Data that had waited out a pause of 30 s counted as 30 s of failure. That cut the rate that is hoped for to a twentieth, and the search to its floor. Its age now starts again with the return, and one case of twelve still failed.
The router went back to all that it had believed, though the relays had gone on changing sides. These are twelve other seeds, after a pause of 30 s:

| | seeds that save more than is offered in the next second |
|---|---|
| the age starts again | 10 |
| and the search starts at once | 11 |
| or a flood does | 10 |
| **or beliefs count for less, the longer the absence** (a half at 30 s) | 12 |

**Twelve seeds were too few.** With both changes 58 of 70 further seeds pass, so the fading has no shown gain. A flood and a search at once, with the search's scores forgotten (de1ebbe6), passed the 30 seeds that I chose it on.
It then passed 35 of the next 40, for 33, and was taken out. Four times the probes made five of the test's cases fail for one. So the long pauses are still expected to fail.

**A line of 0.25 Mbit/s that is not stated** gets 43% with [the changes for stalls](out-of-a-stall.md). Its gap of 36 s is traced, and not mended. The router's search offers 12 s of the line in its first second. The ladder offers a little more than the line for 16 s, and spreading then needs 15 s to start.
Keeping the ladder from closing connections during a round gained nothing.

## Figures

These are of 09411495, without link-time optimisation. It also has [the changes for stalls](out-of-a-stall.md), and still dealt every backlog over several lanes.

**23 machines, capped at 1 Gbit/s,** in turn, for 26 s on the three seeds of the earlier runs. The path's round trip was 43 ms. Every run that began had the full rate, and no violation.

| | median, ms | p99, ms | crossings |
|---|---|---|---|
| 5d7c667 | 119 / 127 / 101 | 323 / 317 / 447 | 16.4 / 16.1 / 16.0 |
| 09411495 | none / 78 / 74 | none / **110 / 129** | none / 12.0 / 13.8 |
| the same over TCP, third seed | 73 | 106 | 15.5 |

**On the first seed the load never began.** The sender was serving, and the lab's conductor sent nothing after its first second. The cause is not known.
5ae2a426 had 101 and 92 on other machines, so these runs show no gain from this work.

**One crowded host,** on 16 cores, with the lab as the judge.

| | 5ae2a426 | 09411495 | target |
|---|---|---|---|
| `field --line 600`, median / p99 in ms, an hour apart | 208 / 419 | 101 / 263 | a p99 of 126 |
| `bench/recovery`, seed 82011: Mbit/s from the backlog on `field`, after the sender's and the receiver's pause | 520 in earlier runs | 748, 678 | 800 |
| the same, seconds until a new message is saved | | 3.5, 2.1 | |
| those seconds among scapegoats, after the sender's pause | | 2.6 | 1 |
| and after the receiver's | 2.06, 3.11 | **8.61,** 2.19 | 1 |

All three targets are missed.

## What is left

- At 600 Mbit/s the stream has room for two thirds more. One failed lane still costs a resend and a short backlog, which is the tail.
- A line's first overflow comes before its width is known.
- A bursty producer can set a width that is too low, since a round's lulls count toward it. Narrow first links can pass for a line too.
- Promise 4's other cases were not tried. For stolen keys on shared lines I found no way round [the argument](bugs/g4-stolen-keys.md#still-open-shared-lines) that no choice of neighbours works.
