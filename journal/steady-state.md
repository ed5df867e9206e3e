# Where the time goes after a quarter of an hour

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

## The relays' memory

In that run the 600 relays' own memory was 2,424 MiB after a minute, 3,678 after five, 4,169 after ten and 4,424 after fourteen. The largest stayed between 10.3 and 12.0 MiB from the second minute on.
The allocator's own counts, in twelve relays, were 3.8 MiB in use of 6.0 after three minutes, and 4.4 of 7.4 after twelve. So over half of the growth is room that a burst once took and the allocator keeps.
The mean rises toward the largest as each relay has its turn on a busy path.

## On five sites

**The question, written before the run.** There the owner's own job went from a p99 of 200 ms to 2 s in ten minutes, and the senders lost up to 60% of their time to other tenants. Is it level now, and under 250?
One machine has neither the tunnels nor that stolen time, so it takes the same 22 machines, and one for the load.
