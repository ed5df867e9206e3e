# What limits each figure

**Summary.** No target for CPU or the top rate is met. The endpoints alone take more than `calm` may have in all, and on `corvane` the relays pay for their wake-ups and not for the bytes.
At the top rate three parts of the sender are nearly full together: its clients, its commits and its mesh thread.

    bench/threads --after 3.5 --seconds 2 bench/audit --seed 80102 'corvane --seconds 7 --warmup 3'

That ran on a quiet 32-core virtual machine, without link-time optimisation. The last two columns are medians of three seeds at 12141ad4, where `ceiling` was offered 500,000, and `corvane` is one run there.
`calm` is the median of three seeds at the earlier ac7b6de4, and the light load one run near that. A run of it at 971d6cdc took 4.5 cores.

| cores | `calm` | `corvane` | at 4,000 a second | at 200,000 | `ceiling` |
|---|---|---|---|---|---|
| saved a second | 40,000 | 40,000 | 4,000 | 201,000 | 382,000 |
| busy relays, and their number | 1.79 (6) | 4.92 (80) | 1.89 (52) | 11.2 (121) | 9.06 (94) |
| other relays | 0.64 | 1.11 | 1.38 | 1.65 | 0.82 |
| the sender's clients, on two threads | 1.10 | 1.13 | 0.38 | 1.53 | **1.62** |
| its commits and syncs | 0.58 | 0.48 | 0.66 | 0.65 | **0.74** |
| its mesh thread | 0.36 | 0.43 | 0.29 | 0.57 | **0.84** |
| its sealer | | | | 0.39 | |
| the links of both ends | 0.47 | 0.65 | 0.32 | 1.31 | 1.14 |
| the receiver's mesh thread, commits and reader | 0.73 | 0.68 | 0.26 | 1.63 | 1.63 |
| **all, with the rest** | 5.9 | 9.6 | 5.3 | 19.2 | 16.3 |
| the target | 3.5 | 6 | 3 | | |

The audit's own figure is up to 2 cores higher on such short runs of `corvane`, since it counts the first seconds. At ac7b6de4, before the router kept its paths, that column had 11.3.

| figure | the hardware's limit | now | what is between them |
|---|---|---|---|
| A hop at 41 MB/s | [0.13 cores](shared-signatures.md#the-roofline-now), over TCP | 0.35 in the lab, over QUIC | Three frames for each packet, each with a turn of its own, and six copies of the body, of which two are the lab's. Checking the packet is an eighth |
| `corvane`'s relays | 1.7 cores, for 13 such hops | 6.0 to 6.6 | Some 40,000 wake-ups a second at 150 µs each, [with cold caches](cold-relays.md). Only fewer packets and fewer relays in use change that: [fewer reports and pings](top-rate.md#tried-and-not-kept) gave 0.3 at most |
| The sender's clients | 0.35 cores in the kernel, for a read of each request and a write of each answer | 1.1 | HTTP/2, tonic and tokio take two fifths, with no function over 4%. One thread takes 0.8, since it gathers more in each turn, but lengthens the wait |
| Commits at a light load | one for each packet | up to eight | [Gathering for longer](clients-and-failovers.md#a-light-load) would add to the wait |
| `calm`'s median | [7.6 ms](saved-on-credit.md#what-limits-it-now) over the round trip, in this rig and on this disk | 11 to 14 | Gathering for a commit and again for a packet, and the hand-offs between threads |
| The p99 at 200,000 | 53 ms, as at the rated load | 88 to 104, and once 417 | The median is 20 ms longer, and was not split into stages. The start leaves a backlog of up to half a second |
| The top rate | about 500,000 a second, from three synced copies on a disk of 1.5 GB/s. Three writers had 0.7 GB/s on a fresh machine, and 2.6 later | 361,000 to 421,000 | The clients' threads still copy and hash batches under one lock. The commit thread writes the ring and then the log, and waits for the disk in the rest of its time. The mesh thread seals by itself where the path is this short |
| `ceiling` on 12 cores, at 3dfbff18 | | 136,000 of 150,000 offered, and 130,000 of 400,000 | The cores. Overload costs 5%, if the first is its best. **Twice the present top rate has not been measured** |
| `field` on 12 cores, with the audit | | the full rate on 9.5 cores, with a median of 71 ms and a p99 of 118 | On 32 it takes 12.1 cores, with 63 and 74. Each is one run, at bfa494aa |

## What each change gained

| change | by itself |
|---|---|
| [Fewer syncs, commits and zeros](commit-path.md) | 2 ms and 0.6 cores on `calm` |
| [Saved on credit](saved-on-credit.md) | 0.9 ms |
| [One check for each hand-over](shared-signatures.md) | a sixth of a hop |
| [Sessions that outlive outages, and late acknowledgements](cheap-outages.md) | 2.8 cores on `field`, simulated, together with parity from the start |
| [Longer turns for a busy producer](top-rate.md) | the p99 at 200,000, from 0.5-3.1 s to 152-182 ms |
| [A thread for sealing](top-rate.md) | the same, on to 110-136 ms, for 0.17 cores |
| [Hashing before the sender's lock](top-rate.md) | about 25,000 a second at the top, judged across seeds; 70,000 to 120,000 with the longer turns |
| [Quiet datagrams](quiet-datagrams.md), with a copy less and a cheaper lab | a quarter of the wake-ups of `field`'s relays, and 0.7 to 1.5 cores on a crowded machine; nothing clear on a quiet one |
| [Cut-through](cut-through.md) | 0.3 to 2.5 ms of `field`'s simulated median, for 0.3 cores. In real runs it spends about all that the row above saves |

## What stands in the way

[The table of stages](where-the-time-goes.md) has the newest measurement, and `bench/stages` repeats it.

| figure | what the hardware allows | measured | in the way |
|---|---|---|---|
| The endpoints' share of `field`'s median | 0.4 ms | 10 ms, with two threads for clients | Clients' queues 4.3, [which more threads did not shorten](cheaper-planning.md). [Three rounds of syncs](clients-and-failovers.md#the-commits) 3.5. Gathering 1.3, which is half of the packets' gap. Hand-offs and the receipt's check 1.0 |
| The lines' share | 0.15 ms | 6.8 ms, of which up to 3 were [the rig's](clients-and-failovers.md#the-lines) | A relay waits for 60 KB, and parity leaves in a burst. Smaller packets cost the relays' cores |
| The top rate | 530,000 a second on 32 cores, at today's cost of a message | 348,000, and 354,000 on 21 cores in the simulator's model of that machine | There three threads are full together: the receiver's links, and the sender's links and mesh thread. On the last, searches for lanes are 42% of the ends' mesh work and sealing 7% without its signatures. 600,000 needs links on several threads, and cheaper hops |
| `corvane` at 4,000 a second | | 5.6 cores | Relays take 3.5 |
| `failover`'s longest wait | The election's 100 ms and three round trips, some 210 ms | 400 to 500 ms, before [two waits were cut](clients-and-failovers.md#a-failover) | The audit's own return takes up to 55 ms, and the backlog the rest |

An endpoint's mesh thread could run its links while it has time to spare. By reckoning that saves 0.2 cores and half a millisecond on `calm`.

## What users meet

    bench/commands --megabytes 250 100 1000 65536

Messages a second, in two runs on 16 cores of a crowded machine, over a chain of five plain relays. The commands use the Rust client.

| | 100 bytes | 1,000 bytes | 64 KiB |
|---|---|---|---|
| `scree send` | 619,000, 768,000 | 205,000, 218,000 | 3,150, 3,690 |
| 30 of them, with uneven shares | 1,077,000, 918,000 | 211,000, 217,000 | 3,270, 3,030 |
| `scree read` into a pipe | 1,191,000, 1,182,000 | 266,000, 346,000 | 4,530, 5,390 |
| sending in Python | 229,000, 234,000 | 89,000, 96,000 | 2,380, 1,930 |
| reading in Python | 376,000, 455,000 | 158,000, 212,000 | 4,560, 5,270 |
| a refill of either end, the slower | 1,853,000, 1,657,000 | 197,000, 179,000 | 3,120, 2,490 |
| a restart of either, in seconds until a message is saved | 0.25 to 0.37 | 0.19 to 0.33 | 0.24 to 0.42 |

The worst is sending in Python, at over twice the rated load. None of these was changed.

## The demo on two cores

**On two cores of a quiet machine it keeps up, with little to spare.** In four runs of 9 s the median wait was 91 to 126 ms, and the longest 0.3 to 1.0 s, with both failovers. Each took 15 s of CPU.
On two crowded ones the median was 215 and 241 ms, and one of those two runs fell 1.7 s behind at a failover. Since then the lab's segments are no larger than what it keeps. Zeroing them was most likely what the members' background threads spent up to 0.2 cores on, but the quiet runs show no gain.

The earlier runs below had two hyperthreads of a crowded machine. The newer router is a draft of the one that keeps its paths and paces its shards.

| relays, messages a second | the furthest behind, with the older router | with the newer |
|---|---|---|
| 60, 2,000 | 7 and 10 s | 4.2 s, in 12 |
| 30, 500 | 2.2 to 2.7 s, in 8 | 1.1 to 1.4 s, in 20, with a median wait of 0.3 |

So the smallest demo now has 30 relays, which only hides the cause: the cost hardly falls with the load. The six members take one core of the 1.75 in use, and the relays the rest.
One run in which the sender gathered requests for a quarter of a packet's gap had a p99 of 480 ms against 860. That was too little to change its rule on.
