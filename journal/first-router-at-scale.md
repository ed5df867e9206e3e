# The first router at scale

**Summary.** It held the full rate among 59,400 relays on 297 machines, and among 200,000 in the simulator. It did not hold it across four sites with loss.

A relay knows only its own links. An endpoint knows all, but plans within [a working set](../crates/mesh/README.md#the-fast-router) of 1,024 nodes.
So what grows with the mesh is the endpoints' charter (51 MB at 200,000 relays) and their tables, and how hard honest routes are to find.

**All figures on this page were measured with the earlier router,** which [corridors](corridors.md) have replaced.

## One machine

All of this ran on a 32-core virtual machine that other work kept busy. Waits in the simulator do not depend on that. Times of real
processes and of the processor do, and are on the high side.

### Up to 200,000 relays, simulated

The real protocol code, with real signatures, under the whole attack: about 31 random links a relay, the endpoints six links apart,
every link flapping, two thirds corrupt, one relay in 60 changing sides each second, and the hunter on. The load is 40,000 messages
a second for 20 s, of which the first 5 are left out.

    scree-lab draw --machines 1000 --relays 200000 --seed 11 --seconds 20 --out mesh
    scree-sim run mesh --seed 11 -v

Seeds 11 and 12 are in each cell, at commit fb7ea0e. Every message was saved, and no promise broke.

| relays | 600 | 2,000 | 20,000 | 200,000 |
|---|---|---|---|---|
| best honest round trip, ms | 21 / 20 | 22 / 23 | 27 / 28 | 29 / 28 |
| saved a second | 39,989 / 39,979 | 39,989 / 39,996 | 39,969 / 40,011 | 40,020 / 39,995 |
| wait: median, ms | 35 / 31 | 35 / 37 | 42 / 41 | 41 / 42 |
| 99th percentile | 74 / 59 | 79 / 93 | 116 / 124 | 157 / 393 |
| 99.9th | 88 / 78 | 97 / 123 | 135 / 212 | 269 / 471 |
| longest gap, s | 0.07 / 0.08 | 0.06 / 0.10 | 0.09 / 0.13 | 0.17 / 0.18 |
| relays that carried payload | 540 / 538 | 1,537 / 1,552 | 2,127 / 2,025 | 2,066 / 2,099 |
| control traffic of those and the endpoints, Mbit/s | 279 / 280 | 344 / 322 | 353 / 338 | 333 / 309 |
| link bytes for each byte delivered | 20.1 / 20.4 | 20.6 / 20.3 | 21.0 / 20.7 | 20.2 / 19.3 |
| the sender's processor time for a packet, µs | 283 / 278 | 594 / 619 | 559 / 551 | 744 / 769 |
| an honest relay's heap at the end: median, KiB | 53 / 50 | 38 / 35 | 16 / 16 | 15 / 15 |
| the largest | 1,133 / 440 | 698 / 431 | 1,006 / 2,012 | 885 / 9,990 |
| the simulator's own time and memory | 49 s, 0.1 GB | 71 s, 0.2 GB | 105 s, 0.9 GB | 630 s, 7.3 GB |

- The sender's cost doubles once, where the mesh outgrows the working set. The further third at 200,000 is probably cache misses in a simulator of 7 GB.
- The tail grows because paths in a large random mesh seldom cross, so a link that fails takes a whole route with it
  ([journal](valley.md)). If every corrupt relay is a blackhole, p99 at 200,000 is 0.6 to 0.8 s.
- The heap of 9,990 KiB is more than a relay's buffer. It includes what the attack code left behind, and was not traced.
- The simulator's time goes to the 7,400 relays that flood their neighbours.

`--raze-at 4,8,12` kills every relay on the paths in use for good, 15 to 22 each time, under the same attack. This is the longest wait in
the second that follows, on seed 14:

| relays | 600 | 2,000 | 20,000 | 200,000 |
|---|---|---|---|---|
| after the first, second and third time, ms | 290 / 153 / 557 | 92 / 203 / 189 | 227 / 225 / 218 | 448 / 274 / 1,490 |
| longest gap, s | 0.29 | 0.17 | 0.20 | 0.40 |

Each time costs the endpoints some of their few honest neighbours. After the third, the meshes of 600 and 200,000 still had waits of
half a second and more when the load ended 4 s later.

A lone honest path among 3,000 relays (`bench/unlike lone-vast`, d6eb24c, simulated with cheap signatures, two seeds) reached half of its
capacity after 5 and 7 s against sinkholes, 7 and 10 s against throttles, and **14 and 24 s** against colluders. **The present router is slower here:** at 96a3072 its first delivery came after 46 s, and after 77 s among 20,000 relays.

`scree init` founds 200,000 relays in 78 s and 485 MB of memory.

### What a relay costs

    bench/relays idle 5000
    bench/relays flooded 599 1

| real processes, with no messages to carry | 600 | 5,000 |
|---|---|---|
| start, s | 0.5 | 4.0 |
| share of a core: mean, median | 0.08%, 0.03% | 0.012%, 0.000% |
| the busiest, which carry the sender's empty packets | 1.7% | 1.3% |
| resident, MiB: median, most | 10.2, 10.7 | 9.7, 10.6 |
| of which its own, and not the program's shared code | 0.9, 1.2 | 0.7, 1.1 |

Release builds have since been optimised as one unit, which takes some 2 MiB off that code. The rest of this section was measured so,
one run for each figure, with the mesh on 14 cores.

| an honest relay | peak resident, MiB | target |
|---|---|---|
| `bench/audit --seed 8 'corvane --seconds 30'` | 12.8 and 12.6 | 16 |
| `bench/audit --seed 7 'corvane --seconds 14 --rate 120000'`, behind a backlog | **16.01** | 16 |
| `bench/audit --seed 8 'dense --seconds 30'` | 13.6 | 32 |
| all its 32 neighbours flood it with 20 Mbit/s each | 11.5, and 33% of a core | 16 |
| all its 599 neighbours flood it with 1 Mbit/s each | 10.8, and **97% of a core** | 32 |

`cargo test -p scree --test plain mob` is harsher, in a debug build. The neighbours redial without pause, stall handshakes and frames,
and never read, while two honest ones have to get in and carry 20,000 messages. The tests allow the relay 16 MiB with 30 of them, where it [peaks at 13 to 14](bugs/t1-mob-memory.md), and 32
with 597. That is over TCP. Over QUIC, where neighbours can tie up 7 MiB, it peaked at 20 MiB with 30
([journal](relay-memory.md)).

### A dense mesh

| `dense`, 179,700 links | measured | target |
|---|---|---|
| start, s | 0.8 | 30 |
| saved a second | 39,999 | 40,000 |
| wait: median, 99th percentile, 99.9th, ms | 23, 32, 53 | p99 80 |
| longest gap, s | 0.03 | 0.5 |

Two earlier runs, while the machine was busier, also held the rate, with gaps of 0.05 and 0.12 s and p99 of 55 and **240 ms**. The
simulator gives 21 ms for the second of them, which points to the machine.

## Throughput

On an idle 32-core virtual machine, in the audit's figures. No run had a violation. [The benchmarks](earlier-benchmarks.md) have the rated load.

| workload | measured | target |
|---|---|---|
| `bench/limits four-paths`, of 100 Mbit/s each | 375 Mbit/s of payload | 300 |
| `calm` on 3 cores, and `corvane` on 5, shared with the audit | 32,000 and 38,900 a second, with waits of 1 to 3 s | |
| `ceiling --seconds 8`, eight seeds at aac4437 and a little later | the full rate in seven, and **366,000** on a contended host. p99 was 38 and 46 ms in two, and **160 to 2,148** in the rest | 400,000; p99 100 |
| `corvane --rate 120000`, two seeds | the full rate, with p99 88 and 97 ms, on 18 to 20 cores. An honest relay took **17.5 and 16.6 MiB** | 16 MiB |

At ten times the load the first second leaves a backlog, which often outlasts the audit's 3 s of warm-up. The busiest thread is the sender's mesh thread
([journal](mesh-thread.md)). Another entry has [the wait step by step](fixed-costs.md).

## Many machines

The largest mesh that held 40,000 messages a second had **59,400 relays on 297 machines**, with default settings and a p99 of 104 ms, or 298 ms
with 2 to 5 ms added to each link. 200,000 relays, crowded onto the same machines, kept every promise and **saved 34,800 a second**.
The smallest mesh did worse than the large ones: **600 relays on three machines had a p99 of 1.4 to 2.3 s in five runs of six**, and up to 24 s later on, when one of the machines
was contended. Across four sites with loss, the rate was **not held**. **1,000 machines were not had**: starting them takes 2.2 s each, all paid for meanwhile, which would have overrun the budget.

Figures are of 9db4595 unless they name another commit. Each is one run. Every message was checked, and no run in this part had a violation.

These were shared virtual machines, whose network runs through tunnels on their own cores. Two machines exchange some 850 Mbit/s at
most, one sends 1,600 in all, a round trip takes 1 to 3 ms, and speed differs up to twofold between machines. Relays had 6 cores a
machine in the mesh of 3, 4 or 6 in that of 10, and 2 in the others. The sender (8 cores), the receiver and the injector each had a machine besides.
Beyond 256 machines the tunnels close when idle, so each host sent its peers a datagram every 5 s.

To repeat one on any [host list](../testing/lab/README.md#across-hosts), with a `corvane` folder in place of `job` for three machines:

    scree-lab draw --machines 297 --seed 9401 --seconds 60 --out job
    sed -i '/"do":"shape"/d' job/faults.jsonl                          # for the network's own delay alone
    both="--hosts hosts --secret secret --keep-bytes 1000000000"
    scree-lab host $both --topology job/topology.json --index N --dir mesh     # on each host
    scree-lab conduct $both --workload job --json figures.json
    bench/sizes add COMMIT figures.json >>bench/sizes.csv && bench/sizes draw <bench/sizes.csv >journal/sizes.svg

### By size

200 relays a machine, 40,000 messages a second, default settings, and the attack of the simulated runs above, with its hunter.
"Added" means that each link had the workload's 2 to 5 ms on top of the network's own delay. The first 10 s are left out.

| machines | seed | s of load | delay | saved a second | p50, ms | p99, ms | longest gap, s | relays that carried payload |
|---|---|---|---|---|---|---|---|---|
| 100 | 9201 | 100 | own | 39,993 | 37 | 94 | 0.13 | 5,958 |
| 100 | 9202 | 60 | added | 39,942 | 87 | 260 | 0.26 | 4,701 |
| 297 | 9401 | 60 | own | 40,001 | 39 | 104 | 0.10 | 4,550 |
| 297 | 9402 | 60 | added | 40,008 | 94 | 298 | 0.24 | 4,607 |
| 297, with 673 relays each | 9403 | 40 | own | **34,801** | 338 | **4,497** | 0.56 | 3,864 |
| 10, at fe9953d | | 40 | own | 40,001 | 30 | 315 | 0.24 | 1,771 |
| 10, at fe9953d | | 40 | added | **38,302** | 115 | **1,768** | 0.42 | 1,768 |
| 10, at 1cd5ef9 | | 40 | added | 39,992 | 80 | 247 | 0.30 | 1,873 |

The runs on 10 machines are from before the search was [mended for long hunts](long-hunts.md), and were not repeated.
[The journal](many-machines.md#a-third-round) has the other sizes as they were then.

The plot has the runs with the network's own delay, and those on [three machines](#three-machines) with default settings. Its lines join the worst run of each size.

![Waits, memory, CPU and control traffic against the number of relays](sizes.svg)

What limited them:

- **The round trip.** The sender measures 26 to 30 ms with the network's own delay, and 75 to 82 with the added one. A path of flapping links lasts a few tenths of a
  second, so the longer it takes to prove the next, the more packets miss.
- **Little room to catch up.** Three copies take 1 Gbit/s of the sender's 1.6. A stall that one machine makes up for at once takes seconds here.
- **Probably the relays' machines, at 200,000.** Each had 25 flooders where the others had 7, and tasks waited for a core 36% of the time, against 11%. The stream
  kept pace for 30 s and then fell behind. Whether 1,000 machines would hold the rate is not known.

The CPU of the whole mesh and its traffic that is not payload grow with the corrupt relays that flood. An honest relay took 12.5 to 16.2 MiB in the runs
without a long backlog, and **up to 22.7 MiB** in those with one, against a target of 16. That includes the lab's wire, which holds up to 4 MiB for each link between
hosts. An endpoint's memory follows its backlog and the size of the mesh.

### Three machines

`corvane`, which has no hunter, for 60 s with the added delay. Each cell has seeds 9101 / 9102 / 9103. A rate above 40,000 means that a backlog from the first 10 s drained.

| | saved a second | p50, ms | p99, ms | longest gap, s |
|---|---|---|---|---|
| one set of machines | **39,188** / 39,999 / **38,822** | 67 / 66 / 517 | **1,434** / **2,042** / **2,335** | 0.39 / 0.75 / 0.50 |
| another | 39,997 / 41,470 / 41,057 | 68 / 84 / 82 | 180 / **2,017** / **2,234** | 0.19 / 0.54 / 0.84 |

A run's p99 is decided by episodes of 10 to 20 s in which the stream is up to 2.5 s behind. Between them, most seconds have one of 60 to 250 ms. Here all copies of the stream
cross the same three machines, which are about 60% busy as a rule and over 80% in an episode. What starts one was not found.

While one of the machines lost a third of its time to other tenants, **seed 9102 saved 31,075 a second with a p99 of 24 s** ([journal](many-machines.md#a-third-round)).

### Losing the routes in use

On 100 machines at 40,000 a second (seed 9203, 120 s, the network's own delay), the 17 machines on the sender's paths were cut off at one moment, 40 s in,
and then destroyed. The paths had been read 15 s earlier, and **only one still crossed those machines** by then. So this shows the loss of a sixth of the mesh
under a long hunt, more than the loss of all routes at once.

**The stream held its rate to the end**: 39,998 a second, with p99 169 ms, a longest gap of 0.21 s and no refusal. The longest wait was 236 ms in the 5 s after the cut,
and 301 ms in the whole run.

In an earlier run at 20,000 a second (cfda137), the 17 machines that carried most dropped off the network at one moment, by their own doing. The longest wait was 0.97 s,
and **waits were back to normal after 1.7 s**. When 15 more followed, the stream fell behind and then all but stopped. That was not repeated.

### Four sites

60 machines for 60 s under the same attack, with real delay and no emulated one. The sites at the ends had 12 each, and two sites of 18 lay side by side between them.
Round trips were 16 and 30 ms on the way through one of those, 24 and 20 through the other, and 20 between the two. 0.1% of packets were lost each way.

| offered | seed | saved a second | p50, ms | p99, ms | longest gap, s |
|---|---|---|---|---|---|
| 20,000 | 9303 | 19,900 | 118 | 454 | 0.37 |
| 40,000 | 9301 | **36,807** | 2,425 | **5,788** | 0.93 |
| 40,000 | 9302 | **37,466** | 2,558 | **4,338** | 0.75 |

At 40,000 the stream was behind from the start, and on seed 9301 the window filled and the sender refused messages. It measured round trips of about 130 ms.
Mending the search did not help here: fe9953d had saved 34,400 to 38,000, with round trips in the same range.

At cfda137 and a peak of 20,000, one middle site was cut off for 10 s, and later 7 machines were destroyed. During the partition the stream fell to
about half and came 5 s behind. It then kept pace, through the loss of the machines too, but caught up only after the peak. The longest gap was 0.68 s, and nothing was refused.

### An MTU of 1,500 bytes

The other runs had 60,000. At 1,500 a line carried 455 Mbit/s, and `corvane` on three machines saved **35,901** a second with p99 5.4 s (853f395, TCP).

### The lab's faults against real ones

A chain of three relays on five machines at that MTU, with a round trip of 40 ms and 2,000 messages a second (853f395).

| | emulated | real |
|---|---|---|
| TCP, 0.1% loss: p50, p99, ms | 236, 619 | 51, 198 and 49, 97 |
| TCP, 1% loss: saved a second | 680 | 902 |
| QUIC, 1% loss: p50, p99, ms | 46, 77 | 44, 65 |
| outages of 1, 1, 2, 2 and 4 s: longest wait less the outage, ms | 253, 253, 195, 245, 227 | 268, 345, 424, 230, 235 |

Under loss the lab is as harsh or harsher. After an outage it was 65 ms kinder on average, which is less than the 100 ms between redials; five samples cannot
tell that from chance, and the model is unchanged. What the lab lacks most is the jitter of busy machines, and the one line that all of a machine's links share.
