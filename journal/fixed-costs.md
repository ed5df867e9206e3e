# Where the wait goes, beyond the links

**In short.** Even with no attacker, a message waited much longer than the links' round trip. Timers round each step
showed that signatures were a small part of it, and that the disks' page cache and a busy gRPC thread were more. Five
changes were kept, and nine were not.

`calm` is 600 relays with no faults, `corvane` is the main attack, and `ceiling` is `calm` at ten times the rate without
link delays. A *turn* is one pass of a node's event loop. [The glossary](glossary.md) has the other terms.

## The problem

On `calm` the p99 was the round trip plus 20 to 23 ms on some machines and plus 12 on others, against a target of 15,
and `corvane` took 10.6 to 10.8 cores against 10. I put temporary timers round every step of a message's way, and ran
them under the audit on an idle 32-core AMD EPYC virtual machine, 13 or 14 s a run. Figures are from f31f4ad, on `calm`
with a round trip of 24 ms. The first run was the first on a fresh machine.

| step, ms | first run: mean | p99 | second run: mean | p99 |
|---|---|---|---|---|
| the sender takes a request, until it is synced | 0.85 | 3.9 | 0.73 | 1.9 |
| waiting for the next packet (by design) | 1 | 2 | 1 | 2 |
| the sender's turn: plan, seal, sign, write | 0.36 | 1.2 | 0.36 | 1.2 |
| waking for a frame, at each of 12 crossings | 0.08 | 0.5 | 0.08 | 0.5 |
| a relay's turn with a packet, 5 times | 0.33 | 0.8 | 0.33 | 0.8 |
| the receiver takes a batch, until both syncs are done | 1.4 | 6.5 | 1.1 | 2.7 |
| an answer waits for the gRPC thread | 0.47 | 2.4 | 0.53 | 3.2 |
| the chosen route, timed link by link, beyond 24 ms | 4.7 | 7.1 | 1.4 | 1.5 |
| *zeroing 1 MiB of a spare file* | *4.1* | *9.3* | *1.3* | *5.2* |
| the whole wait (median and p99) | 35.6 | 45.3 | 32.9 | 39.3 |

I had expected signatures to be the main cost. They are about 1 ms of the whole. Much of the "slower machine" was
**fresh memory**: the logs filled the page cache at 80 MB/s, and a virtual machine's first touch of a page goes to its
host. On `ceiling` that one kernel copy took two cores. The second run was faster because it reused the pages of the
first.

## What was kept

Each row is one or two pairs of runs with the same seed, so the step's own figure is firmer than the total.

| change | measured |
|---|---|
| Finished log files leave the page cache, all but the newest | the kernel's copy on `ceiling`: 2.0 cores to 0.13 |
| The log's [spare files](stream-log.md) are zeroed in slices of 256 KiB | the receiver's p99 to synced: 4.5 ms with 1 MiB, 2.9 with 256 KiB, 2.7 with 64 KiB, whose mean is worse |
| Two gRPC threads at the sender | an answer's wait: mean 0.6 to 0.25 ms, p99 2.3 to 1.0. It costs 0.2 cores. This overturns [endpoint-threads.md](endpoint-threads.md), which was timed on a busy machine |
| The lab's relays sleep through bytes that are not yet due | turns without a packet on `corvane`: 60,000 to 39,000 a second, and 0.4 cores. This was the rig's cost; a real relay never had it |
| Release builds are optimised as one unit | `corvane`: 10.2, 9.9 and 9.7 cores to 9.6 and 9.4; a relay's memory 13.1 to 11.7 MiB. The build takes longer |

Letting the lab's relays sleep did nearly nothing at first. It went by the delays that a relay had last seen, and a link
that was used before the workload shaped it stayed at zero for good. It now reads all of them from the memory that it
shares with the fault injector.

## What was not

| option | measured | why not |
|---|---|---|
| Commit every 2 ms, just in time for each packet | syncs 2,180 to 515 a second; median 36.0 and 34.9 ms against 31.9 and 33.5; no less CPU | I was sure of this one. But acceptances then leave in bursts, and the answers that matter queued behind them: 0.83 ms against 0.38 |
| Hold acceptances back to ride with the next answer | not built | the API promises an answer whenever a count moves |
| A packet every 1.2 ms | `calm`: p99 41.8 against 40.1 and 40.5, and 1.2 cores more | no gain |
| A packet every 3 ms | `corvane`: 8.7 cores against 10.0, median 1 ms more | the wait comes first. It is the setting for a mesh that is short of CPU |
| Ed25519 from aws-lc | alone: sign 11 against 20 µs, verify 43 against 51. `corvane`: 10.2 and 9.6 cores against 10.2 and 9.9, and 2 MiB more in each relay | little, and the strict checks would be ours to add |
| curve25519-dalek 5 with AVX-512 | no faster, on a busy machine | |
| A higher trim threshold in glibc | 9.9 cores, within the spread | |
| Forwarding before signing custody | not built | one signature is a tenth of a relay's turn: 0.2 ms of the whole wait |
| Holding a relay's reports back, to send several together | not built | the origin times each link by them |

## Later: a packet every 2.25 ms

More threads at the endpoints ([mesh-thread.md](mesh-thread.md)) took `corvane` to between 9.5 and 10.1 cores, against a
limit of 10. By the row for 3 ms above, a quarter of a millisecond more between packets should give back 0.4 cores, for
at most that much wait. It was not timed by itself; [the benchmarks](earlier-benchmarks.md) include it.
