# What limits each figure

**Summary.** No target for CPU or the top rate is met. The endpoints alone take more than `calm` may have in all, and on `corvane` the relays pay for their wake-ups and not for the bytes.
The sender's mesh thread limits the top rate. These figures are from before the router kept its paths and paced its shards.

    bench/threads --seconds 3.5 bench/audit --seed 70421 'corvane --seconds 8 --warmup 3'

That ran on a quiet 32-core virtual machine, without link-time optimisation. `calm` and `corvane` are medians of three seeds at ac7b6de4, and `ceiling --rate 600000` at 3dfbff18.
The others are single runs near ac7b6de4. The host took time from that at 200,000.

| cores | `calm` | `corvane` | at 4,000 a second | at 200,000 | `ceiling` |
|---|---|---|---|---|---|
| saved a second | 40,000 | 40,000 | 4,000 | 174,000 | 321,000 |
| busy relays, and their number | 1.79 (6) | 5.69 (91) | 1.89 (52) | 11.0 (127) | 9.66 (102) |
| other relays | 0.64 | 1.78 | 1.38 | 1.35 | 1.01 |
| the sender's clients, on two threads | 1.10 | 1.10 | 0.38 | 1.25 | 1.26 |
| its commits and syncs | 0.58 | 0.46 | 0.66 | 0.57 | 0.69 |
| its mesh thread | 0.36 | 0.56 | 0.29 | **0.90** | **0.93** |
| the links of both ends | 0.47 | 0.73 | 0.32 | 1.12 | 1.17 |
| the receiver's mesh thread, commits and reader | 0.73 | 0.71 | 0.26 | 1.50 | 1.61 |
| **all, with the rest** | 5.9 | 11.3 | 5.3 | 18.0 | 16.7 |
| the target | 3.5 | 6 | 3 | | |

The audit's own figure is up to 2 cores higher on such short runs of `corvane`, since it counts the first seconds.

| figure | the hardware's limit | now | what is between them |
|---|---|---|---|
| A hop at 41 MB/s | [0.13 cores](shared-signatures.md#the-roofline-now), over TCP | 0.35 in the lab, over QUIC | Three frames for each packet, each with a turn of its own, and six copies of the body, of which two are the lab's. Checking the packet is an eighth |
| `corvane`'s relays | 1.7 cores, for 13 such hops | 7.5 | 48,000 wake-ups a second at 150 µs each, [with cold caches](cold-relays.md). Only fewer packets, reports, pings and relays in use change that |
| The sender's clients | 0.35 cores in the kernel, for a read of each request and a write of each answer | 1.1 | HTTP/2, tonic and tokio take two fifths, with no function over 4%. One thread takes 0.8, since it gathers more in each turn, but lengthens the wait |
| Commits at a light load | one for each packet | back to back | [The sender gathers nothing](commit-path.md) if packets are over 5 ms apart |
| The top rate | about 500,000 a second, from three synced copies on a disk of 1.5 GB/s | 321,000 | The sender's mesh thread: planning is two fifths of it, and sealing, hashing and signing three tenths. By proportion its commit thread and the receiver's links fill at about 500,000 |
| `ceiling` on 12 cores | | 136,000 of 150,000 offered, and 130,000 of 400,000 | The cores. Overload costs 5%, if the first is its best |

## What to do next

1. Survey the mesh less often where the round trip is short, and then seal on a second thread. [That failed once](mesh-thread.md#ceiling), under a router that took the receiver's queue for a narrow link.
2. Halve the reports: let an acknowledgement wait for as long as commits really take, or send receipts on one way only.
3. Let an endpoint's mesh thread run its links while it has time to spare. By reckoning that saves 0.2 cores and half a millisecond on `calm`.
4. `calm` needs half as many packets, or a server of our own for `Submit`, to come near 3.5 cores. The first adds most of a millisecond.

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

**It was not seen to keep up.** These runs had two hyperthreads of a crowded machine, and none had a quiet one. The newer router is a draft of the one that keeps its paths and paces its shards.

| relays, messages a second | the furthest behind, with the older router | with the newer |
|---|---|---|
| 60, 2,000 | 7 and 10 s | 4.2 s, in 12 |
| 30, 500 | 2.2 to 2.7 s, in 8 | 1.1 to 1.4 s, in 20, with a median wait of 0.3 |

So the smallest demo now has 30 relays, which only hides the cause: the cost hardly falls with the load. The six members take one core of the 1.75 in use, and the relays the rest.
One run in which the sender gathered requests for a quarter of a packet's gap had a p99 of 480 ms against 860. That was too little to change its rule on.
