# One lab across many machines

**In short.** This entry is a diary of three rounds of runs on real machines. The lab was made to span hosts, and the
machines then showed what one host had hidden: lines that several links share, the kernel's choice of congestion
control, stray loss, and round trips that add up. Several first diagnoses were wrong, and are marked so. The long tail
of waits on many machines was explained only in part.

The *lab* runs the product as real processes under faults, and `corvane` is its main workload. A *lane* is a route that
the stream depends on, and the *valley* is [the part of a large mesh](valley.md) that the sender plans with.
[The glossary](glossary.md) has the other terms.

The lab assumed one host in four places: faults reach a node through shared memory, each write carries a stamp of the
host's clock, one process founds the mesh, and the checker reads `/proc`. It had to reach 1,000 hosts of 200 relays,
with a per-host part that runs nothing it is sent. The results are in [scale.md](first-router-at-scale.md#many-machines).

## The design

These were decided by arithmetic, before anything ran. A *change of side* is a relay turning corrupt or being healed.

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
machine, and all three copies on one line between two machines: median 218 ms, p99 1.3 s. A line there carries about 850
Mbit/s. I took that for the sender's uplink, and wrote a rule that drops a copy when all first links are late. Then
three streams from one machine reached 1,600 Mbit/s together, so the limit is for each pair. The rule made one run no
better (185 ms, 1.6 s), and I removed it. Dealing relays out in turn, with the next two changes and new routing, gave 70
and 188 ms.

**BBR was the machines' default.** On 10 machines at 40,000 a second, median and p99 were 149 and 634 ms with it, and 89
and 326 with CUBIC; at 15,000, p99 was 359 and 168. One run each, but it agrees with
[the earlier finding](tcp-or-quic.md). Links now ask for CUBIC.

**A flood can keep a mesh down.** A flood is the sender's last resort when nothing gets through: a packet that each
relay passes to its neighbours. 2,000 relays on ten machines of 2 cores saved next to nothing for a minute, of which the
attack lasted 24 s. Every relay was runnable, and descriptors had gone from 40,000 to 112,000. My reading is that the
stream was slow to begin, which widened the flood, its handshakes took the CPU, late answers closed connections, and
from 10 s on a flood through the whole mesh dialled them all again every 2 s. In a vast mesh those floods are now 30 s
apart. That lengthens the time within which progress is guaranteed there by a factor of 15. I did not repeat the run on
such small machines, so the cure is not shown.

**The lab hid real loss.** Links move to QUIC when the kernel reports segments out of order, and the lab's wire reported
only those that it had emulated. Under 1% real loss a chain stayed on TCP and saved 902 of 2,000 a second. It now
reports both.

**Then stray loss moved everything.** With no loss set, a machine's own queue overflowed now and then (0.01% of segments
were resent), and one such segment moved all of a node's links. QUIC's small datagrams cost those machines far more. At
60 machines:

| links | packets at most every | saved a second | p99 | CPU, s |
|---|---|---|---|---|
| moving | 2 ms | 24,457 | 15.8 s | 1,024 in 38 s |
| TCP only | 2 ms | 38,215 | 1.4 s | 434 in 24 s |
| TCP only | 3.5 ms | 39,944 | 0.56 s | 396 in 24 s |

A link now moves for [a rate of loss](lossy-links.md). That was not enough: on three busy machines links moved all the
same, and the stream saved 17,940 a second where TCP alone saved 40,156. Loss that a machine's own overload causes still
has to be told from a line's. That diagnosis was wrong: see [what a loss weighs](weight-of-a-loss.md).

**The sender's mesh thread is the limit.** It was at 94 to 100% of a core in every attacked run in which I looked, even
at 10,000 messages a second. `perf` gave shortest paths 15 to 19% of it, and planning in all over a third. The simulator
charges nothing for CPU, and had shown 200,000 relays at full rate. I expected a smaller valley to be nearly free, and
simulated it at 20,000 relays:

| valley | 1,024 | 512 | 320 | 200 |
|---|---|---|---|---|
| p99, ms | 122 | 151 | 616 | 733 |
| the sender's µs for a packet | 616 | 495 | 445 | 439 |

It stays at 1,024. Fewer and larger packets help more, as the table above shows. The thread's work has since been
[halved](mesh-thread.md).

**Two runs broke promises, through my script.** It restarted the hosts under a run that was still draining, whose
checker saw its counts go back. That run's successor was left alive and submitted to the next mesh, whose checker
rightly reported forged messages. A run now ends once an endpoint's host has ended.

## A second round

**2.6 s was not a regression.** Three machines had given a p99 of 188 ms at 853f395 and 2.6 s at 6474cd4. In turns on
one set of machines (`corvane`, 24 s) they gave 303 and 159 ms, and 176 and 179. Holding the relays to two cores a
machine gave 2.4 and 4.4 s, so slow machines explain it.

The question came up again when fe9953d gave 2.0 s, so I ran its successor in turns too, for 45 s on that seed. It is
open: the newer one is better twice and has the worst run, and both bad runs had their one episode between 34 and 41 s.

| | p99, ms |
|---|---|
| 1cd5ef9 | 448 / 132 / 127 |
| 8c8963c | 96 / 108 / 1,121 |
| 8c8963c, held to three copies | 100 / 88 |

**The sender's thread was not the limit, or not the only one.** Once it had been halved, `top -H` still showed it at
100%. Its line had the time of the whole process, which I saw only because that grew faster than the clock. `perf` gave
it 22%. The 94 to 100% above may be the same mistake. 100 machines saved 37,392 a second, as before.

**Suspects that do not explain the rest of the tail.** Three machines had a floor of 65 to 75 ms, with a stall of 100 to
150 ms every few seconds. Each row changes one thing.

| suspect, and what was changed | machines | p99, ms | p99 without the change |
|---|---|---|---|
| the disks: logs in memory | 3 | 178, 193 | 125, 139 |
| BBR on the clients' connections | 3 | 167 | |
| cold TCP windows: large ones from the start | 10 | 325 | 218, 247 |
| noise taken for a queue: 40 ms allowed, not 10 | 10 | 543 | |
| noise taken for an outage: 12 ms allowed, not 5 | 10 | 279 | |
| too many copies: two, or three | 10 | 252, 283 | |
| too many packets: 3.5 ms apart | 10 | 290 | |
| the load: 10,000 a second | 10 | 115 | |

A probe beside a run saw no core stand still for 30 ms, and datagrams between machines took 1 to 3 ms, and 3 to 20 at
p99. The simulator gives 51 ms for the job on 10 machines.

**It is mostly the round trip.** The lab adds its delay to the network's, and the tunnels and a relay's work come on
top. With 2 ms more on each link, the simulator's median at 20,000 relays goes from 38 to 68 ms and its usual p99 from
80 to 160; with 4 ms, to 100 and 240. Real machines do worse than that. At 100 of them nearly half of all packets on
lanes counted as lost, even at 15,000 a second. I did not find out how many of those were merely late.

In the next table the delay is either the network's *own*, or that with the lab's *added*.

| 100 machines, one set | delay | saved a second | p99, ms |
|---|---|---|---|
| 1cd5ef9 | added | 37,392 | 2,216 |
| d402ebb, with up to six copies | added | 37,059 | 2,744 |
| that, with the cap below | added | 33,914 | 6,083 |
| | own | 39,552 | 658 |
| that, allowing 20 ms of jitter and 40 of queue | added | 39,093 | 1,517 |
| | own | 40,023 | 320 |
| that, with packets 4 ms apart | added | 38,471 | 2,152 |
| or with two copies | added | 40,372 | 1,602 |

More patience helped here and not at 10 machines. I did not keep it: as a constant it would delay every detour on a
quiet network, and one that follows the measured jitter is something a corrupt relay can stretch. That is the next thing
to design.

**Six copies fill a shared line.** In the lab every link has a capacity of its own. On 10 machines, more copies took p99
from 218 to 325 ms up to 924, 537 and 356, and the median from 77 to 99 and more. The sender now adds none beyond three
while half of its first links have a queue. That gave 290 and 1,275 ms, with medians of 81 and 101, and the worst row
above. So the rule is reasoned, and its gain is not shown.

**A thousand machines.** I rehearsed the start of 200,000 relays on one machine: 7 s for a host of relays and 35 s for
an endpoint. But the machines came up at 2.2 s each, 300 in 11 minutes, and all are paid for while the last are awaited.
1,000 would have cost some 1,200 core-hours before the first message. So I ran 200,000 relays on
the 297. Beyond 256 machines these tunnels close when idle, so each host sent its peers a datagram every 5 s.

## A third round

The runs were repeated at 9db4595, after [the search had been mended](long-hunts.md#on-real-machines). These are the
figures that they replaced in [scale.md](first-router-at-scale.md#many-machines). a899bd1+ is that commit with the change of 4970fa8.

| machines | commit, s of load | delay | saved a second | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 3, three runs | 8c8963c, 45 | added | 39,991 each | 53 / 53 / 59 | 96 / 108 / 1,121 |
| 3 | fe9953d, 60 | added | 40,003 | 74 | 2,029 |
| 100 | a899bd1+, 36 | own | 40,013 | 57 | 247 |
| 100 | a899bd1+, 36 | added | 37,798 | 276 | 1,896 |
| 297 | 4970fa8, 40 | own | 40,146 | 69 | 392 |
| 297, with 200,000 relays | 4970fa8, 40 | own | 7,765 | 24,789 | 39,027 |
| 60 at four sites, 20,000 offered | fe9953d, 36 | own | 20,008 | 77 | 321 |
| 60 at four sites | fe9953d, 36 | own | 37,588 / 34,434 | 931 / 2,515 | 2,611 / 4,321 |
| that second seed, held to TCP | fe9953d, 36 | own | 38,007 | 877 | 1,801 |

At a899bd1+, destroying 17 of 100 machines one by one did no harm at first. 8 s after the last, the stream fell to about
half its rate, and stayed there until the attack ended.

**Three machines got worse, and I could not blame the code.** Their p99 was 1.4 to 2.3 s. I first suspected the copies
beyond three, and then a regression, so I ran these on the same machines, in this order.

| `corvane`, 60 s | seed | saved a second | p99, s |
|---|---|---|---|
| 9db4595, held to three copies | 9103 | 41,270 | 2.2 |
| | 9102 | 39,792 | 2.0 |
| 8c8963c, 16 minutes later | 9102 | 38,243 | 4.0 |
| 9db4595 | 9102 | 31,075 | 24 |
| 8c8963c | 9103 | 27,798 | 37 |
| 9db4595 | 9103 | 39,402 | 2.8 |

By the last four, one machine was losing a third of its time to other tenants, and the other two were over 80% busy
throughout. Each version won once, so that comparison is too noisy to rule out a small regression. A fresh set of
machines then gave 0.18, 2.0 and 2.2 s. Both sets took 9.7 to 11.2 cores for the mesh, where the runs of 8c8963c in the
second round had taken 6.8 to 8.1. In the turns above both versions took 11.

My reading is that three such machines have too little to spare, so that catching up on a backlog overloads them and
prolongs it. 100 machines of 2 cores share out the same work, and had no such episode.
