# One lab across many machines

The lab assumed one host in four places: the boards are shared memory, each write carries a stamp of the host's clock,
one process founds the mesh, and the checker reads `/proc`. It had to reach 1,000 hosts of 200 relays, with a per-host
part that runs nothing it is sent. The results are in [scale.md](../docs/scale.md#many-machines).

## The design

These were decided by arithmetic, before anything ran.

| question | options | choice |
|---|---|---|
| keys | found 200,000 folders in one place and copy each host its own; or derive them on each host from one secret | Derive. A host signs some 6,400 certificates and gets no file but the secret. Every host can then derive the root key, which a lab can accept. |
| topology | copy 65 MB to each host, or draw it from the seed | Either. Drawing 200,000 relays takes 1.4 s. |
| events | send all to all, or each to the hosts that it concerns | Split them. 6,700 changes of side a second would be 6.7 million deliveries, and are about 220,000. They go in five batches a second. |
| lost hosts | one caller that waits for all, or a thread and a queue for each | A thread each, and changes of side are not waited for. Otherwise losing a machine would pause the attack just when recovery is being timed. With 32 of 100 hosts gone, events reached the others within 36 ms. |
| delay | trust the hosts' clocks, or count from arrival | Arrival. The real network then adds to the emulated delay, about 1 ms each way. |
| links | any relay to any, or along some 32 lines between machines | Lines, as between real sites. The relay at the far end is still random. |

## What the machines showed

**My first placement was wrong.** I gave each host a run of consecutive relays. That put each region of `corvane` on one
machine, and all three copies on one line between two machines: median 218 ms, p99 1.3 s. A line there carries about 850 Mbit/s. I
took that for the sender's uplink, and wrote a rule that drops a copy when all first links are late. Then three streams from one
machine reached 1,600 Mbit/s together, so the limit is for each pair. The rule made one run no better (185 ms, 1.6 s), and I
removed it. Dealing relays out in turn, with the next two changes and new routing, gave 70 and 188 ms.

**BBR was the machines' default.** On 10 machines at 40,000 a second, median and p99 were 149 and 634 ms with it, and 89 and 326
with CUBIC; at 15,000, p99 was 359 and 168. One run each, but it agrees with [the earlier finding](tcp-or-quic.md). Links now ask for CUBIC.

**A flood can keep a mesh down.** 2,000 relays on ten machines of 2 cores saved next to nothing for a minute, of which the attack
lasted 24 s. Every relay was runnable, and descriptors had gone from 40,000 to 112,000. My reading is that a slow start
widened the flood, its handshakes took the CPU, late answers closed connections, and from 10 s on a flood through the whole mesh
dialled them all again every 2 s. In a vast mesh those floods are now 30 s apart. That slows the certain bound on progress there by a
factor of 15. I did not repeat the run on such small machines, so the cure is not shown.

**The lab hid real loss.** Links move to QUIC when the kernel reports segments out of order, and the lab's wire reported only those that it
had emulated. Under 1% real loss a chain stayed on TCP and saved 902 of 2,000 a second. It now reports both.

**Then stray loss moved everything.** With no loss set, a machine's own queue overflowed now and then (0.01% of segments were
resent), and one such segment moved all of a node's links. QUIC's small datagrams cost those machines far more. At 60 machines:

| links | packets at most every | saved a second | p99 | CPU, s |
|---|---|---|---|---|
| moving | 2 ms | 24,457 | 15.8 s | 1,024 in 38 s |
| TCP only | 2 ms | 38,215 | 1.4 s | 434 in 24 s |
| TCP only | 3.5 ms | 39,944 | 0.56 s | 396 in 24 s |

A link now moves for [a rate of loss](lossy-links.md). That was not enough: on three busy machines links moved all the same, and the
stream saved 17,940 a second where TCP alone saved 40,156. Loss that a machine's own overload causes still has to be told from a line's.

**The sender's mesh thread is the limit.** It was at 94 to 100% of a core in every attacked run in which I looked, even at 10,000
messages a second. `perf` gave shortest paths 15 to 19% of it, and planning in all over a third. The simulator charges nothing for
CPU, and had shown 200,000 relays at full rate. I expected a smaller valley to be nearly free, and simulated it at 20,000 relays:

| valley | 1,024 | 512 | 320 | 200 |
|---|---|---|---|---|
| p99, ms | 122 | 151 | 616 | 733 |
| the sender's µs for a packet | 616 | 495 | 445 | 439 |

It stays at 1,024. Fewer and larger packets help more, as the table above shows. The thread's work has since been [halved](mesh-thread.md).

**Two runs broke promises, through my script.** It restarted the hosts under a run that was still draining, whose checker saw
its counts go back. That run's successor was left alive and submitted to the next mesh, whose checker rightly reported forged messages. A run
now ends once an endpoint's host has ended.
