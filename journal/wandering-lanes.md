# What is left of the wait on `field`

**In short.** On a quiet machine the median is 62 to 66 ms and the p99 mostly 72 to 79, but 110 and 114 in two runs of nine, on round trips of 34 to 38. **The target of 63 is missed.** About 5 ms are the router's choice of paths,
and the rest is the time of large shards in lines and relays, and the endpoints. Nothing that was tried here shortened the p99, and none of it is kept. Commit 525e09a1 has the switches.

## The account

Means in ms for the messages near the median, on seed 1. Its best honest round trip is 35, of which 6 is jitter. The second column is the mean of all messages.

| | simulated, without CPU | with transports and CPU | real, on a crowded host |
|---|---|---|---|
| waiting for a shard to leave | 0.7 | 0.6 | 1.1 |
| the length of its path, where the best is 14.5 | 17.8 | 18.5 | 19.0 |
| jitter, lines, relays and detours on the way | 5.8 | 11.7 | 20.2 |
| waiting for earlier data | 0.4 | 0.7 | 1.3 |
| the receiver's syncs | 0 | 2.1 | 5.3 |
| the receipt's way back, where the best is 17.5 | 19.3 | 22.0 | 23.8 |
| the sender's sync and the client | 0.3 | 6 | 22 |
| all | 44 | 62 | 93 |

The quiet machine's median is that of the second column, but its stages were not stamped.
In the real run a link between relays took 3.3 ms beyond its length, there and back. Of those, 1.0 is jitter and 1.25 is a shard of 74 KB on two lines. The sender's own link took 8.5.

The lab lets a batch of datagrams enter the reader's line only when all of it has left the writer's. A real network overlaps the two, which by reckoning is 3 ms less over six hops. The lab was not changed.

## What was tried

On the crowded host data took 97 new paths a second, against 30 in the first column, and 16% of the shards met a stall, against 8%. I took that for the cause of the tail, and found six reasons for needless moves:

1. The wait in an endpoint's own line and threads is charged to whichever of its links is in use.
2. A packet that is late after a hint counts against all its relays.
3. A narrower code drops lanes that the next block wants back.
4. The price of a stake grows with the misses that it causes.
5. A packet counts as lost if only its acknowledgement was.
6. One drop marks a link as down. This one [was mended](out-of-a-stall.md) for another reason.

Median and p99 by `bench/audit --seed 80201 'field --seconds 15'` and the next two seeds, on 32 threads without link-time optimisation.
A star marks runs from a batch in which the host took 40 s of CPU or more, so they show little. The first row's first two were in such batches too.

| | | | | cores |
|---|---|---|---|---|
| none of it | 62 / 72 | 64 / 75 | 66 / 79 | 12.3 to 12.8 |
| the first mended | 92 / 164* | 68 / 127* | 64 / 74 | 12.1 to 13.5 |
| all six | 108 / 324* | 66 / 129* | 65 / 76 | 10.8 to 12.4 |
| those, moves only to freshly probed paths, and no lane making way for the first | 64 / 86 | 66 / 77* | 65 / 83 | 11.7 to 12.6 |
| all six, moves only to freshly probed paths, and shards a third smaller | 61 / 119 | 63 / 100* | 65 / 86 | 13.3 to 13.7 |

Simulated with transports and CPU, all six took the new paths from 45 a second to 34, and left the waits at 62 and 70. So wandering is more a sign of a crowded host than a cause of the wait.
Smaller shards gain up to 3 ms at the median for one more core, and did not shorten the tail.

## The merged router

`bench/audit --seed 80211 'field --seconds 18' 'corvane --seconds 12'` and the next two seeds, in turn on a quiet machine, without link-time optimisation. No run had a violation.

| | median | p99 | p99.9 | cores |
|---|---|---|---|---|
| `field`, 5ae2a426 | 64 / 64 / 62 | 78 / 110 / 72 | 86 / 168 / 78 | 13.7 / 12.5 / 11.6 |
| `field`, 6967e945 | 64 / 65 / 64 | 78 / 79 / 114 | 95 / 137 / 153 | 13.8 / 12.9 / 12.3 |
| `corvane`, 5ae2a426 | 48 / 47 / 44 | 55 / 55 / 53 | 58 / 58 / 62 | 13.2 / 11.9 / 10.7 |
| `corvane`, 6967e945 | 48 / 47 / 44 | 55 / 56 / 52 | 83 / 60 / 55 | 13.1 / 10.7 / 11.5 |

So there is no gain, and `field`'s p99.9 may be worse. In so short a run, two or three blocks that have to be sent again would explain a p99 of 110. Those runs were not traced.
