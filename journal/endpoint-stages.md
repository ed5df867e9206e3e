# Where the endpoints' time goes

**Summary.** The endpoints add 8 ms to the median wait and take 3.2 cores. **Neither figure has moved.** No stage has over 0.1 ms that can go without touching a promise, the packets' gap or the gRPC stack.
At the top rate the commit thread has half as much to do. Local parity adds a millisecond or two to one commit in thirty, and no stall.

All runs were on a 32-core virtual machine with a load average of 60 to 140, without LTO. Counts, CPU and comparisons within one run are firm there, and totals are not.

## The stages

One relay, a round trip of 24 ms, and 40,000 messages a second from the audit's 100 producers. Both endpoints stamped each step. The cells are means of the messages near the median, in two runs.

| stage | ms | the floor, and why |
|---|---|---|
| Gathering for a commit | 0.85, 1.27 | Half of the gap between packets, which the router chooses |
| To the commit thread | 0.09, 0.13 | 0, if the thread that keeps the timer ran the commit |
| Writing the ring and the log | 0.21, 0.29 | Part of it is the lab's notes for a power cut |
| The note, and three syncs | 1.24, 1.55 | 0.65 with the writes, by a C program that makes the same calls |
| Waiting for the receiver's disk | 0.64, 1.02 | It falls with the next row |
| The receiver's hand-off, write and two rounds of syncs | 1.80, 2.47 | 0.77, likewise |
| The audit's gathering, and gRPC both ways | 4.1, 4.5 | 1.9 on [a quiet machine](saved-on-credit.md#where-the-wait-goes) |

The disk is not what is slow. With real-time priority, 70 KB at the end of a growing file are synced in 350 µs, and the voucher in 200.
But a commit sleeps 8 to 10 times, for the data, a kernel worker, the inode and the flush of each file, and each time it waits for a core.

The sender's clients take 0.7 to 0.9 cores, for 19,000 requests and 28,000 answers a second. A third is the kernel's. Tokio has 12%, and HTTP/2, the allocator and our service 7% each. No function has over 5%.

## Tried

| change | by itself | kept? |
|---|---|---|
| [An acceptance rides with the next answer](patches/riding-acceptances.patch), if the producer has later messages on their way to the disk | A quarter fewer answers, and 0.05 and 0.09 cores in two pairs | No. A disk that hangs would withhold a count that has moved, which the API promises to tell |
| [The first write leaves room for the voucher](patches/earlier-writeback.patch) | 30 to 80 µs in C. Between -80 and +30 µs in the receiver, where commits took turns | No |
| In the same patch, the ring and the log start their writeback at once | 70 µs in C, and nothing at the sender's median | No |
| That, and then three syncs in turn on one thread | In C the same time as today, and 170 µs more on busier cores, for 50 to 230 µs less CPU | Not built. Two slow disks would take the sum of their times |
| `fallocate`, or a sparse file | 20 µs in C, beyond the room for the voucher | Not built |
| Four threads for the sender's clients | 0.2 cores more, and no gain that two pairs of runs could show | No |
| A long request that has come whole is not copied again, and a commit's last batch is not hashed again | Not measured apart. By the profile, each was under 5% of its thread | Yes |
| **A commit of 512 KiB or more goes to the ring and the log on two threads** | The commit thread takes 0.32-0.36 cores for 0.63-0.69, in four pairs | Yes |

If the ring refuses such a commit, the log cuts it off again. So it is still not found at the next start.

## The top rate

Four relays side by side or a direct link, 600,000 offered, logs in memory, and 16 shared cores. A commit of 4 MiB took 8.9 ms to write, which alone allows 450,000 a second.
With two threads, 353,000 to 389,000 were saved against 333,000 to 371,000, which is within the spread. No thread then ran for over 60% of the time, so I take the crowded host for the limit. **`ceiling` was not run.**
600,000 a second are three synced copies at 1.8 GB/s, which is [more than the disk was seen to take](roofline.md). The next limits are the two threads for clients, and the mesh thread.

## Parity and the tail

`field` once had [a p99 of 101 ms for 75](cost-of-format-6.md). Each commit was matched with what either end's background thread was doing at its middle. These are the same two runs.

| the background | share of the sender's commits | their median, ms | the longest |
|---|---|---|---|
| idle | 89%, 90% | 1.08, 0.99 | 14.6, 9.2 |
| makes parity | 4%, 2% | 1.32, 1.64 | 10.6, 7.9 |
| syncs a parity file | 0.3%, 0.05% | 2.21, 4.95 | 7.9, 7.4 |
| tends the small files | 3%, 4% | 1.42, 1.22 | 26.0, 11.0 |

The receiver's commits were alike. With the logs in memory parity made no difference, so it holds no lock that a commit needs. It competes for cores and for the disk.
That can add a few milliseconds to the p99, and not 25. The stored checksums are written only when files are pruned, which `field` does not do. That seed itself was not replayed.

## After a pause of 20 s

Over two honest paths, the first new message was output 0.13 s after the sender resumed, and 0.19 s after the receiver did. So the endpoints are not what takes 1.4 to 4 s under attack.
The simulator, with modelled links and free CPU, has 0.23 and 0.27 s on `field`, and 0.29 and 0.79 among scapegoats.

**It is not the redials. The return wakes the whole mesh, whose relays share their cores, just when the router tries its first paths.**
These are `bench/recovery`'s two rows among scapegoats, on seed 89108 and 16 cores of a busy host, with a line of log at each step:

| seconds after the end resumes | the receiver, three runs | the sender, one run |
|---|---|---|
| The sender has the receiver's beacon, is back on the router, and sends a beacon of its own | 0.12 to 0.16 | |
| A flood is first answered | 0.6 to 0.7 | 0.3, and two more follow |
| Data flows | 1.1 to 1.5 | 0.9 |
| The row's `first` | 2.1 to 2.2 | 3.9 |
| Relays that wait for a core in the first 0.8 s, and afterwards (one run each) | 220 to 485; 6 to 24 | 75 to 240; 7 to 48 |
| Connections that relays give up in the first second | about 2,300 | about 600 |

So the transports carry the news across the mesh in 0.16 s. Two beacons and a flood, or three floods and 2,200 dials, then cost the relays 8 to 11 s of CPU. Hardly any data arrives meanwhile, and links that are only starved are closed.
The simulator agrees, though it ran the router that keeps beliefs by proofs. With free CPU the receiver's row saves 49,000 messages in its first second over the real transports, and 48,000 over modelled links. With `--machines host16` it saves none, and under 12,000 in three seconds.

The rest of `first` is the backlog. That figure is the *last* save of the messages that fell due in one tenth of a second. After the sender's pause all producers offer 20 s at once, and the median of that tenth was saved after 2.3 s.

Nothing was changed. Left to try: no flood while a beacon spreads, no blame for what is lost meanwhile, and one beacon in place of two.
