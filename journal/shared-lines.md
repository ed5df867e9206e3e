# Jitter and shared lines

**In short.** Each link of the lab and the simulator had a capacity of its own and a constant delay, so both gave `corvane` a p99 of
under 50 ms where real machines behind 1 Gbit/s gave 660 to 830. Now all links of a node can share one line, and each write can
be late by a random amount. Both rigs run the same code for it.

## Choices

**The reader books both lines, in shared memory.** The lab's model of TCP runs in the reader's process, and the writer's line is shared
with writes to other readers.

| option | why not, or why |
|---|---|
| the writer books its line and stamps the time of departure | it does not know the connection's window or the link's state, so bytes for a dead or narrow link would fill the line at once |
| the writer holds bytes back | a second model of TCP, which a pause or a kill would stop although the kernel's would go on |
| the kernel's own queues, in network namespaces | needs privileges, and gives the simulator nothing |
| **two atomic words for each queue** | the simulator can use them as they are, and a killed process holds no lock |

A reader may book a write some milliseconds after it was made. If the queue were only a time until which it is busy, such a write would wait for all that
time on an empty line. So the queue also keeps the latest time that it has seen, and a late write waits only for the backlog of that moment.

**TCP is held back, and loses little.** Dropping every write that finds 50 ms waiting would lose far more than TCP does, since a real window
stops the writer first. So a connection may add a write only when its last is within 42.5 ms of leaving, the mean of CUBIC's queue. Connections then
take turns. A write that meets such a queue loses each packet with the chance that holds a window to half of the queue, and at least 0.1%. These two
figures are reasoned, and not fitted to a kernel. Datagrams in the lab are simply dropped at 50 ms, since QUIC runs for real there.

## What went wrong

At first a connection got one write in each turn, whatever its size. In a test, the last of 200 writes of 100 bytes took 0.6 s through a full line, where TCP
would have sent them in one window. Pings and answers are such writes, so this was harsher than a network in just the place that a router measures.
Turns are now of 32 KiB, which smaller writes share.

## Result

p50 and p99 in ms, over the second half of 20 s, with the first router. `field` is `corvane` with 1 ms of jitter, 0.1% loss between regions and a line of 1 Gbit/s
for each node. The real machines had other meshes and delays, so only the order of size should agree.

| workload | real machines | simulator, seeds 1, 22002, 22003 | lab, through the audit |
|---|---|---|---|
| `corvane`, as before | - | 32, 37 (seed 1) | 44, 60 |
| `field --peace` | 52, 84 with no cap | 57-93, 128-368 | 90, 233; 388, 615 |
| `field` | 150-200, 661-828 | 119-326, 370-936 | 1,239, 1,849; 1,673, 3,471 |
| `field --peace --line 600` | 299, 623 | 199-234, 304-559 | 220-294, 438-759 in three runs; 667, 1,529 |
| `field --line 600` | 3,400, 5,431 | 881-1,852, 1,376-2,642 | 1,529, 2,169; 3,172, 3,993 |

The lab's runs shared a machine with more work than cores. Of two, the first had a load average near 40 and came before the change of turns, and the second near 60. Held to TCP, `field` gave 1,673 and 2,213 there, and held
to QUIC 245 and 694. So the lab's figures need a quiet machine before they are compared. The troubles are the real ones in both rigs: a calm mesh is sent 10 to 19
crossings instead of 7, and the sender's copies queue on its own line. The simulator is kinder behind 600 Mbit/s, where the real clients shared the sender's line.

In the run that gave 667 and 1,529, the audit also reported a dead node, though the injector had seen none end. The details were not kept. It was most likely [the audit's own race](gang.md#nodes-that-seemed-to-die).
[The yardstick](earlier-benchmarks.md#the-yardstick) has the figures of a quiet machine.
