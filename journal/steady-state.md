# Where the time goes after a quarter of an hour

**Thirty minutes of `field` now have a p99 of 99 ms, where 2c3666fd had 2,927.** Two of three further seeds meet the target of 110, and most other targets are missed. [The last table](#the-targets) has them all.

**The questions, written before the runs.** `field` needs 13 cores, and the machine that we build on has 8. So one borrowed machine of 32 is to say: where does a message's time go in minute 15,
what do the sender's threads spend theirs on, which thread is full at the top rate, and is the relays' growing memory in use or only kept by the allocator?

## Before

    bench/stages --seed 86202 'field --seconds 865 --warmup 840'

This is 54f004c5, which has [the mends for the long attack](long-attack.md), without link-time optimisation. It is one run on a shared virtual machine whose disk is less steady than that of our benchmarks, with pruning on.
The limit is the best honest round trip, two syncs as this disk does them alone, and each hop's bytes at the line's rate. *Slowest* is the mean among the slowest 1% of messages.

| Stage in minute 15, ms | Limit | Median | 90% | Slowest |
|---|---|---|---|---|
| The client, and on to the sender's queue | 0.01 | 2.1 | 5.6 | 1.5 |
| Gathering, commit and sync | 0.14 | 2.6 | 4.5 | **24.7** |
| Waiting for a packet | 0 | 0.4 | 2.3 | **23.9** |
| Sealing, parity and resending | 0 | 0.5 | 3.2 | **56.5** |
| The links' own delay, there and back | 35.0 | 43.0 | 49.1 | 41.6 |
| Lines and relays, there and back | 0.26 | 10.8 | 21.8 | 15.7 |
| The receiver: opening, queue and syncs | 0.14 | 2.3 | 5.5 | **14.0** |
| The record, the answer and hand-offs | 0.01 | 2.5 | 7.8 | 9.7 |
| **All** | **35.6** | **69.0** | **84.4** | **187.7**, and a p99 of 145 |

Only the last column adds up. The others' rows are sums of the finer stages' quantiles.

| Threads, % of their time | Cores | Computing | Kernel | Disk | Waiting for a core | Idle |
|---|---|---|---|---|---|---|
| The sender's clients, two | 1.40 | 42 | 29 | 0 | 2.6 | 27 |
| Its mesh thread | 0.71 | 68 | 3.5 | 0 | 1.5 | 27 |
| Its commits | 0.36 | 13 | 23 | 32 | 2.6 | 30 |
| Its links | 0.43 | 29 | 14 | 0 | 2.9 | 54 |
| The receiver's links | 0.47 | 33 | 14 | 0 | 3.1 | 50 |
| 139 busy relays | 6.85 | 3.7 | 1.2 | 0 | 0.3 | 95 |

**Why the last are last.** Four tenths of their wait is a lost packet that is sent again, or the wait behind one, and a fifth is a stall of either end's disk. No machine is full, but three of the sender's threads
are 70% busy. So the work went to the router's losses, to those threads and to the stalls.

## After

The same command and seed with ced0be23, which has [repeats](repeats.md), [a cheaper mesh thread](cold-mesh-thread.md), [cheaper clients](clients-threads.md) and [gentler pruning](pruning-and-the-tail.md).
It ran on another borrowed machine, so the two tables are no pair. Those entries have each change's own gain. The lab no longer frees pruned files on a commit's thread, so a part of the disk's rows is the rig's.

| Stage in minute 15, ms | Limit | Median | 90% | Slowest |
|---|---|---|---|---|
| The client, and on to the sender's queue | 0.01 | 0.8 | 1.7 | 1.4 |
| Gathering, commit and sync | 0.13 | 2.7 | 4.5 | 3.3 |
| Waiting for a packet | 0 | 1.2 | 2.8 | 1.7 |
| Sealing, parity and resending | 0 | 0.5 | 3.2 | 1.6 |
| The links' own delay, there and back | 35.0 | 43.0 | 47.9 | 45.0 |
| Lines and relays, there and back | 0.26 | 9.6 | 17.6 | **21.6** |
| The receiver: opening, queue and syncs | 0.13 | 2.3 | 5.2 | 5.4 |
| The record, the answer and hand-offs | 0.01 | 1.9 | 3.8 | 3.7 |
| **All** | **35.5** | **64.9** | **72.7** | **83.7**, and a p99 of 81 |

| Threads, % of their time | Cores | Computing | Kernel | Disk | Waiting for a core | Idle |
|---|---|---|---|---|---|---|
| The sender's clients, six | 2.19 | 23 | 14 | 0 | 4.2 | 59 |
| Its mesh thread | 0.60 | 54 | 6.4 | 0 | 3.9 | 36 |
| Its commits | 0.44 | 15 | 28 | 31 | 4.0 | 21 |
| Its links | 0.44 | 29 | 15 | 0 | 4.6 | 51 |
| The receiver's links | 0.49 | 35 | 14 | 0 | 5.0 | 46 |
| 136 busy relays | 7.04 | 3.9 | 1.2 | 0 | 0.4 | 94 |

**Why the last are last.** In these 25 s no longer for a loss or a disk, but for 12 ms more in the queues of lines and relays. The p99 is 2.3 times the limit.
**What stands in the way of twice** is the median: a block waits for its third or fourth path, which adds 8 ms of links, and each hop takes a whole shard before it passes it on.
With the stamps on, the aged mesh thread is still 60% busy, so the sender has less slack than short runs show.

## Thirty minutes

    bench/soak field figures.json --seed 86402

One run of ced0be23 on that machine, whose host took up to 12% of its time in a minute. All 72,000,000 messages were right. **The median was 62 ms and the p99 99,** the p99.9 266, and the longest wait 628.

| Minute | 1 | 2 | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|---|---|
| p99 of the usual 10 s, ms | 84 | 123 | 75 | 85 | 77 | 75 | 74 | 78 |
| Memory of all nodes, MiB | 10,552 | 11,173 | 11,778 | 12,295 | 12,563 | 12,703 | 12,784 | 12,902 |

**"No minute over 1.5 times the first" holds only for each minute's usual 10 s,** of which the second minute's was the worst, with that 12%. Whole minutes miss it five times. Reckoned from the medians of their slowest six tenths of a second,
minutes 2, 7, 12, 14 and 28 had a p99 of about 160 to 360, and the first about 82. Each had a stall of up to 1.5 s in which waits reached 0.2 to 0.6 s. Those were not traced.
The three longest came at 393, 827 and 1,641 s, so look for something whose period doubles. In two of those minutes the nodes had 400 to 600 more descriptors open, and all runs below gained memory faster in minute 7.

## Eight minutes, in turn with 2c3666fd

`bench/soak field --seconds 480`, on 32 cores and without link-time optimisation, once for each new seed. No run broke a promise.

| Seed | 2c3666fd: median / p99, ms | ced0be23 | Its usual 10 s: first minute, worst | CPU before and after, s | Time that the cores waited for the host, s |
|---|---|---|---|---|---|
| 86601 | 79 / 976 | 63 / **105** | 89, 105 | 8,373, 8,852 | 5, 7 |
| 86602 | 97 / 1,808 | 69 / **174** | 140, 197 | 7,985, 8,632 | **2,279, 2,065** |
| 86603 | 78 / 952 | 64 / **109.8** | 82, 97 | 8,376, 9,212 | 6, 8 |

**The worst seed misses the target.** The host took an eighth of the machine during it. Its usual 10 s were at 120 to 197 for four minutes, and at 75 to 80 after that. It was not played again. The new build takes 6 to 10% more CPU.

## The relays' memory

In the first run the 600 relays' own memory was 2,424 MiB after a minute, 3,678 after five, 4,169 after ten and 4,424 after fourteen. The largest stayed between 10.3 and 12.0 MiB from the second minute on.
The allocator's own counts, in twelve relays, were 3.8 MiB in use of 6.0 after three minutes, and 4.4 of 7.4 after twelve. So over half of the growth is room that a burst once took and the allocator keeps.
The mean rises toward the largest as each relay has its turn on a busy path.

**It has not levelled off after 30 minutes.** It was 4,291 MiB after ten, 4,686 after twenty and 4,858 after 29, so it still gained 19 MiB a minute, or 32 KiB a relay. If every relay came to the 12 MiB of the largest, all would have 7,200.

## On five sites

**The question, written before the run.** There the owner's own job went from a p99 of 200 ms to 2 s in ten minutes, and the senders lost up to 60% of their time to other tenants. Is it level now, and under 250?
One machine has neither the tunnels nor that stolen time, so it takes the same 22 machines, and one for the load.

This is one run of ced0be23 on `corvane`, seed 86501, for 600 s. The sites, their delays and losses and the sender's line were as in the earlier run. All 24,000,000 messages were right, and came at the full rate.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | All |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Median of the usual 10 s, ms | 75 | 78 | 102 | 106 | 154 | 127 | 80 | 77 | 76 | 75 | 83 |
| Their p99 | 170 | 150 | 377 | 260 | 1,083 | 409 | 148 | 116 | 149 | 111 | **1,735** |
| Stolen from the sender's machine, % of all its time | 12 | 20 | 29 | 31 | 43 | 29 | 16 | 6 | 2 | 6 | |

**The wait no longer grows, but the target of 250 is missed.** The tenth minute had 111, where 2c3666fd had 2,036 on other machines. The tail follows the time that is stolen from the sender: up to 20% it is under 170, and at 43% the sender falls seconds behind.

## The targets

| p99 in ms, unless stated | 2c3666fd | Target | Now | What stands in the way |
|---|---|---|---|---|
| `field`, 30 minutes | 2,927 | 110 | **99** | |
| No minute over 1.5 times the first | | | Five of 30 are | Lone stalls, untraced |
| Three seeds of 8 minutes | 952-1,808 | 110 | 105, 174, 109.8 | A robbed host, and those stalls |
| Five sites | 3,213 | 250 | 1,735 | A robbed sender |
| Long links, 3 minutes | 557 | 350 | **276** | [The sender's line is full](repeats.md#what-stands-in-the-way) |
| 4,000 producers | 1,099-2,899 | 100 | 268 over 30 s, at the full rate | [The lab's own threads, in part](clients-threads.md) |
| The sender's busiest thread | 67% | 35% | The mesh thread 41%, and 60% when aged | [Wake-ups and cache misses](cold-mesh-thread.md#what-stands-in-the-way), also at [the clients](clients-threads.md) |
| Top rate, a second | 404,000-459,000 | 600,000 | 397,000 | [Seven threads and the machine fill together](cold-mesh-thread.md#what-stands-in-the-way) |
| A restart's gap | 5.4 s | 1.5 s | [4.3-4.5](restart-as-a-pause.md), on another workload | A shorter wait lets a retired key in |
| `bait`, `turncoat`, `nursery` | 99-184 over 30 s | 150 | 261, 191 and 153 over 100 s | Not traced. [Spare lanes](repeats.md#leads) are a lead |
| 100 machines | 35,233 a second, 18,842 | 40,000, 1,200 | [Missed](hundred-machines.md#the-hypotheses-in-turn-on-one-set-of-machines), before these changes | A robbed sender, and waits for the relays' cores |

The rows of long links, producers, threads, top rate and attacks are single runs of ced0be23 on 32 quiet cores, on seeds 86701 to 86706, and not in turn with 2c3666fd.
The three attacks are worse than 2c3666fd's shorter runs, and for `bait` that is the length. Over 100 s, in turn on seeds 87101 to 87103, 2c3666fd had 210, 194 and 179, and 218ece08 had 133, 239 and 163,
on 11.9 to 12.7 cores against 10.9 to 11.4. Both were built with thin LTO.

Nobody else has attacked the repeats, the mesh thread's changes or the second sealing thread. The simulators' tests pass with them.
