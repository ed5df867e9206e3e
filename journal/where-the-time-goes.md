# Where the time goes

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
