# The wait by stages, and what bounds the top rate

**In short.** I timed every message through thirteen stages, in search of stalls at the endpoints. At the rated load there
were none: the endpoints take 4 ms of the median wait and 5 to 7 of the slowest hundredth, and the rest of the tail is
longer routes. At ten times that load, half of what went to disk was zeros for spare files, which are now left out there.
After a restart, one lost packet could wait half a second for its resend, because the outage had been taken for a queue.

`calm` has no faults, `corvane` is the main attack, and `ceiling` offers 400,000 messages a second over links without delay.
A private build noted the time at each step, and a script joined the notes by position. *Quiet* figures are from an idle
32-core AMD EPYC virtual machine, with thin link-time optimisation: 02fa12e and the changes in turn, on seeds 15001 to 15003, 6 to 20 s a
run. The others are from a Xeon at a load of 30 to 240.

## The stages

Quiet, in ms, for 02fa12e on seed 15001. Each column is the mean over the messages near the median, or over the slowest hundredth.

| stage | `calm`: median | slowest | `corvane`: median | slowest | `ceiling`: median | slowest |
|---|---|---|---|---|---|---|
| the sender's lock, and packing | 0.01 | 0.02 | 0.01 | 0.01 | 0.04 | 0.06 |
| until synced | 0.56 | 0.72 | 0.64 | 0.81 | 3.6 | 4.6 |
| to the port | 0.11 | 0.12 | 0.15 | 0.17 | 0.23 | 0.93 |
| until the next packet | 1.29 | 1.99 | 1.19 | 1.45 | 0.98 | 19.7 |
| sealing, and the first signature | 0.12 | 0.13 | 0.13 | 0.13 | 0.14 | 0.14 |
| **the way out**, until opened and in order | 14.8 | 15.5 | 19.0 | 23.1 | 5.5 | 25.0 |
| to the receiver's machine, and its digest | 0.12 | 0.10 | 0.16 | 0.20 | 0.46 | 1.5 |
| until [synced twice](second-sync.md) | 0.92 | 1.42 | 1.04 | 1.48 | 5.0 | 19.5 |
| the receipt, to the port | 0.12 | 0.24 | 0.18 | 0.20 | 0.23 | 1.1 |
| until an acknowledgement takes it | 0.00 | 0.01 | 0.01 | 0.02 | 0.01 | 0.09 |
| **the way back** | 13.4 | 14.4 | 17.7 | 22.5 | 1.8 | 4.9 |
| verifying the receipt | 0.16 | 0.20 | 0.21 | 0.24 | 0.48 | 1.0 |
| until gRPC takes the answer | 0.31 | 0.52 | 0.37 | 0.51 | 1.2 | 3.0 |
| in all | 31.9 | 35.4 | 40.8 | 50.9 | 19.6 | 81.5 |
| the best honest round trip | 24 | | 29.5 | | 0 | |

The client's median is 1.0 to 1.3 ms more at the rated load, and 5 ms more on `ceiling`. That is its own batching and gRPC both
ways, which I did not tell apart.

I had expected to find the roll-over of segments, checkpoints or zeroing in the tail. In twelve quiet runs at the rated load, no commit took over 8 ms.
An earlier run of `calm` had a p99 of 53 ms. Six quiet ones gave 36 to 39, and its seed gave 37 on the Xeon, so that one stays unexplained.

## What did not shorten it

| option | measured | outcome |
|---|---|---|
| Send each receipt also by the ways that last brought new data, since the way back is half of the tail | simulated `corvane` with commits of 0.8 to 2.8 ms: p99 48.8 to 48.0 on 8 seeds, then 48.1 to 48.9 on 24 more | no gain. The next packet brings a fast way within 2.25 ms anyway |
| Plan a scout only once the lanes' copies have left | from sealing to the connections, mean: 0.41, 0.52 and 0.36 ms to 0.31, 0.33 and 0.38 | a tenth of a millisecond at best, and within the noise |
| Send a batch while the sender is still syncing it | not built. It would save 0.6 ms | a reader could see a message that the sender's disk never had, and then the receiver's disk could be lost |

## Zeros at ten times the load

Commits go to files that were [zeroed beforehand](stream-log.md), so on `ceiling` the two endpoints wrote 1.6 GB/s, and each background thread was
zeroing 80% of the time. The Xeon's disk took 1.2 to 1.8 GB/s from two plain writers. Zeroing now pauses while a log grows by more than 160 MB/s.

| quiet | before | now |
|---|---|---|
| p99 at 400,000 a second, ms | 94 / 46 / 50 | 42 / 49 / 38 |
| thousands saved a second, of 550,000 offered | 467 / 418 / 528 | 507 / 502 / 492 |

The ranges overlap, and the old code met its target on this machine too. The change is kept for the better worst runs, and
because it halves the writes. I expected more, but a commit of 4 MiB takes 6.5 ms either way: one to a growing file has to get its
own pages and blocks. On the Xeon, the same build gave a p99 of 28 ms and, a minute later among other work, 4.8 s.

**What bounds it now**, at about 500,000, is two things at once. Each commit thread is in a commit over 90% of the time, and on
a core for under half of that, because it copies first and syncs afterwards. The sender's mesh thread is at 90%. Starting
write-back after each 512 KiB took a plain writer from at most 914 to 1,075 MB/s. It needs `sync_file_range`, which `rustix` lacks,
and the mesh thread would be next, so it was not built.

## A restart

The slow restarts of a receiver lost their time after the handshake: 600 to 700 ms until the first commit, where 20 was usual. Behind
the backlog a packet gets one copy, and its resend waits for as long as trips have lately taken, up to 500 ms. Packets that relays
had held through the outage counted as trips. They no longer do.

| | before | now |
|---|---|---|
| the estimate of a trip when the session begins, ms, 8 restarts each on the Xeon | 750 to 1,530 | 70 to 120 in four; 650 to 1,560 in four, perhaps from real queues at a load of 120 to 190 |
| quiet, from the new session to the first commit, ms, 12 restarts each | 30 to 350, three over 150 | 39 to 121 |
| quiet, the longest gap, s | 0.43 / 0.61 / 0.44 | 0.47 / 0.46 / 0.45 |

Two more changes were tried and removed. The quiet runs of the new code above still had the first, and I did not time the fix without it.

| option | measured | outcome |
|---|---|---|
| The receiver joins the mesh while it reads its log | quiet medians: found after 94 ms instead of 176, but the log open after 189 instead of 118, and the session begun after 309 against 304 | removed |
| The sender drops a dead session's items as soon as it hears of the restart | the handshake took 57 and 67 ms against 96 and 121, but no less when CPU was short. No shorter gaps in 8 simulated runs | removed |

On nine busy cores a restart still took 1 to 2 s. The sender's own threads then ran only every 100 to 200 ms, and I take the floods' handshakes for the cause.
