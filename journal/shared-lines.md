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
