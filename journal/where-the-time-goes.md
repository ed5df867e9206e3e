# Where the time goes

[The figures of 0.6.0](figures-0.6.0.md) are later than those here.

    cargo build --release -p scree-lab && bench/stages

It plays `field` on 600 real relays, and follows every 13th message through all processes by their stamps. The lab writes them, and without the lab a stamp is a load and a branch.
Where a block has several shards, the stages follow the one that completed the message.

## Before the new router

46378731 on a quiet machine of 32 cores, without link-time optimisation, for 20 s at 40,000 messages a second. Each workload is one run. Stages are in ms, and *slowest* is the mean among the slowest 1% of messages.

**`field` waits 68 ms, and 82 at the p99, where the hardware needs 36.7.** That limit is the round trip of the shortest honest path, two syncs as this disk does them alone, and each hop's bytes at the line's rate.
Under `nursery` the p99 is 939 ms, 26 times its limit.

| stage | limit | `field`, seed 78002: median | 90% | slowest | `nursery`, seed 78003: median | 90% | slowest |
|---|---|---|---|---|---|---|---|
| the client gathers | 0 | 0.5 | 0.8 | 0.5 | 0.5 | 0.8 | 0.5 |
| to the sender's queue | 0.01 | 2.6 | 6.1 | 4.9 | 1.5 | 5.8 | 2.5 |
| gathering for a commit | 0 | 1.1 | 1.8 | 1.3 | 1.2 | 2.0 | 1.0 |
| commit and sync | 0.19 | 1.5 | 2.0 | 1.6 | 1.4 | 2.2 | 1.2 |
| waiting for a packet | 0 | 0.2 | 0.8 | 0.5 | **52** | **107** | **83** |
| sealing, parity and resending | 0 | 0.4 | 2.8 | 1.1 | **283** | **565** | **768** |
| the sender's line | 0.01 | 1.5 | 2.8 | 4.7 | 2.3 | 10.6 | 3.3 |
| the links' own delay | 18.0 | 22.8 | 25.3 | 24.0 | 25.8 | 30.5 | 26.3 |
| relays' lines, out | 0.06 | 2.2 | 2.8 | 2.3 | 2.9 | 4.3 | 1.3 |
| lines, in | 0.07 | 3.1 | 4.8 | 6.8 | 3.5 | 5.7 | 2.0 |
| relays' work, and repairs | 0.07 | 2.9 | 3.9 | 4.6 | 4.0 | 21.6 | 7.4 |
| opening and decoding | 0 | 0.1 | 0.2 | 0.2 | 0.1 | 0.4 | 0.4 |
| the receiver's queue | 0 | 0.1 | 1.2 | 0.4 | 3.5 | 9.1 | 8.4 |
| its commit and syncs | 0.19 | 2.0 | 2.9 | 2.8 | 4.6 | 7.3 | 5.0 |
| the links back | 18.0 | 19.5 | 21.0 | 20.7 | 21.5 | 25.0 | 18.8 |
| the rest of the way back | 0.07 | 2.7 | 4.3 | 3.4 | 4.1 | 10.9 | 21.6 |
| the sender's record | 0 | 0.4 | 0.8 | 0.5 | 2.4 | 4.6 | 5.6 |
| the answer | 0.01 | 1.7 | 3.9 | 3.0 | 3.3 | 6.9 | 6.4 |
| hand-offs between threads | 0 | 0.6 | 1.3 | 1.5 | 5.0 | 12.8 | 6.4 |
| **all** | **36.7** | **68.0** | **74.4** | **84.7** | **448** | **734** | **969** |

| threads under `field`, % of the time | cores | computing | kernel | disk | waiting for a core | idle |
|---|---|---|---|---|---|---|
| 122 busy relays | 6.6 | 3.9 | 1.5 | 0 | 2.3 | 92 |
| 478 other relays | 1.7 | 0.3 | 0.1 | 0 | 0.2 | 99 |
| the sender's clients, two threads | 1.4 | 40 | 31 | 0 | 0.3 | 29 |
| its commits | 0.4 | 13 | 25 | 24 | 7.5 | 31 |
| its mesh thread | 0.6 | 53 | 3.7 | 0.1 | 2.8 | 41 |
| its links | 0.4 | 25 | 16 | 0 | 9.6 | 49 |
| the receiver's links | 0.5 | 31 | 15 | 0.1 | 7.9 | 46 |
| its mesh thread | 0.3 | 26 | 4.8 | 0 | 10 | 59 |
| its commits | 0.2 | 7.6 | 14 | 16 | 14 | 48 |

**Why the last are last.** Under `field` they meet queues: 7 ms more on the lines, 4 at the clients' threads, which are 70% busy, and 2 in relays. No machine is full.
Under `nursery` they wait to be sent again, after the gang has dropped them. Planning then takes 87% of the sender's mesh thread. So the router comes first, then the clients' threads and the lines.

At its limit (`ceiling`, offered 800,000 a second) the system saved 348,000 with the stamps on. The sender's mesh thread was 91% busy, its clients' threads 74%, and its commit thread 71% with the disk.

## With the new router

c8e918b0 and ea8eb93d took turns on one quiet machine, by `bench/audit`, for 20 s each and without link-time optimisation. Both had [the rig whose lines overlap](patches/overlapping-lines-for-c8e918b0.patch), which is about 2 ms kinder.
Cells are the median and the p99 in ms, on seeds 53201, 53202 and 53203. No run broke a promise.

| `field` | c8e918b0 | its cores | ea8eb93d | its cores |
|---|---|---|---|---|
| the mix | (112 / 231), 60 / 78, 62 / 78 | 11.9-13.1 | 60 / 72, 58 / 76, 61 / 75 | **13.3-15.0** |
| `nursery` | (822 / 1,397), 392 / 1,045, 315 / 891 | 12.3-12.7 | 69 / 125, 70 / 112, 69 / 124 | 13.8-15.1 |
| `bait` | (1,077 / 1,425), 562 / 822, 271 / 759 | 11.8-12.5 | 70 / **288**, 69 / 101, 68 / 115 | 12.6-13.9 |
| `turncoat` | (76 / 203), 75 / 176, 76 / 211 | 13.9-14.2 | 68 / 182, 70 / 163, 68 / 218 | 13.9-14.6 |

The machine's host took up to an eighth of its cores during the runs in brackets, so they flatter the new build.

Single runs of aafa2052, which has the same product code, had these p99s on seeds 53131 to 53135: `leak` 147, `corvane` 61 on 13.0 cores, `drip` 213, `blackout` 146, and `failover` 258 with a longest wait of 404.
**`ceiling` saved 325,000 a second there, against 409,000 to 432,000 with the old router.** The host took a little time from that run, and [later runs showed no loss](cheaper-planning.md).

| stage of `nursery` at aafa2052, seed 78003 | limit | median | 90% | slowest |
|---|---|---|---|---|
| the client, and on to the sender's queue | 0.01 | 4.8 | 13.3 | 6.4 |
| gathering, commit and sync | 0.15 | 2.2 | 3.6 | 2.4 |
| waiting for a packet | 0 | 0.4 | 2.5 | **33.8** |
| sealing, parity and resending | 0 | 0.6 | 3.1 | 0.3 |
| all lines | 0.14 | 6.2 | 13.8 | 14.4 |
| the links' own delay | 17.5 | 25.3 | 28.7 | 27.8 |
| relays' work, and repairs | 0.08 | 3.1 | 4.2 | 3.4 |
| the receiver | 0.15 | 2.3 | 4.4 | 2.9 |
| the way back | 17.6 | 24.8 | 29.1 | 24.5 |
| the sender's record, the answer and hand-offs | 0.01 | 3.2 | 9.7 | 5.5 |
| **all** | **35.6** | **78.0** | **92.9** | **121.4** |

Rows that join stages add up their figures. The p99 of that run was 116 ms, or 3.3 times the limit, where the same seed had 939. Plain `field` is at 2.1 times.

**What stands in the way.** The slowest messages now wait for a packet, and the sender's mesh thread is 81% busy, so planning is the first suspect. Proved paths are 12 ms longer there and back than the shortest honest one, and the lines take 6.
The busy relays compute for 6% of their time, are in the kernel for 2%, wait for a core for 3% and idle for the rest.

**More threads for the clients gained nothing here.** With eight, the way to the sender's queue still takes 3 to 4 ms, and they take 1.85 cores where two took 1.4. So that wait is probably in the lab's own clients, and [the further threads are gone](cheaper-planning.md).

Two other visits are not in these tables. In one the host took a quarter of the cores throughout, and `field` had a p99 of 359 ms. The other timed the router before its mends: `turncoat` had 519, `bait` 396, and `corvane` 451 after a stall of the host.
