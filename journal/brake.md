# A brake before the queue overflows

**In short.** A window that grows until it loses overflows a short queue every second, and the mesh takes each resend for a fault. Now a link remembers the wait at which the queue overflowed, and stays below it.
Lines of 2 to 10 Mbit/s went from 40-55% to 50-68%. **Lines of 2 Mbit/s still miss 60%.** Jitter of 30 ms got half in one real run, and a quarter in the simulator.

Unless they are called real, figures are simulated shares of a chain of four relays, offered a quarter more than it carries, from 20 to 60 s. Ranges are over two to eight seeds.

## What the losses cost

On lines of 2 Mbit/s QUIC got 41%, and the quick model 50%. I took the second for the mesh's limit. It is not: with the window fixed by hand just below the queue's size, the same mesh got 61%, and 71% at 10 Mbit/s.

| Mbit/s | 0.25 | 1 | 2 | 4 | 10 | 2, 5% loss | 10, 5% loss |
|---|---|---|---|---|---|---|---|
| no brake | | 32-42% | 40-45% | 46-49% | 51-60% | 28-37% | 40-42% |
| grow below half the wait, shrink above three quarters; off for 15 s if that does not help | 20-23% | 49-53% | 54-61% | 48-56% | 59-68% | 35-39% | 41-44% |
| **0.35 and 0.65; off for 1 s at first, and then ever longer** | 26-30% | 35-56% | 55-63% | 50-63% | 62-68% | 41-45% | 46% |
| dropped: a hold ends after 16 rounds | | | 40-46% | 48-59% | | 33-38% | |
| dropped: cut to 1.2 times what was used, not twice | | 31-58% | 53-63% | 59-64% | 58-68% | 38-44% | |

What is left comes when the brake takes a node's other links, or the router's bursts, for a rival flow.

## Real processes

The same chains in the lab, with default settings and a backlog from `scree send`. One run each, side by side on a busy machine. Cells are the shares in three periods of 20 s.

| | 2 Mbit/s | 4 | 10 | 2, 5% loss | 10, 5% loss | 25, 30 ms of jitter |
|---|---|---|---|---|---|---|
| 67ab14d0 | 34 / 42 / 42 | 40 / 44 / 46 | 49 / 60 / 54 | 29 / 33 / 35 | 38 / 37 / 37 | 29 / 28 / 30 |
| with the brake | 30 / 38 / 51 | 38 / 55 / 65 | 54 / 72 / 64 | 24 / 43 / 41 | 32 / 44 / 42 | 25 / 51 / 57 |

An earlier try under the audit had all six meshes on one crowded core. They got 10 to 33%, and none drained in time. The cause was not traced, and the old build was not run so.

`bench/fairness`, one run, in Mbit/s for the stream and for the kernel's CUBIC: 4.7 and 3.9, and 4.2 and 4.7 at 10 Mbit/s; 55.6 and 35.6, and 46.9 and 45.0 at 100.

## A link that narrows beside a refill

Its test allows a wait of 5 s. It passed on all eight seeds once sessions were parked, and with the brake one seed waits 6.3 s. That pass was partly luck: on a copy of the workload, six seeds had 3.1 to 5.05 s before, and 1.5 to 5.14 after.
In one trace the window is cut only to 86 KB on 1 Mbit/s. QUIC then resends 79 KB, which takes the link 0.6 s, just before the mesh gives the connection up.

## Fairness

A brake that stayed on would yield the line to TCP. These are our shares beside a modelled CUBIC flow, for the transport alone, in six periods of 10 s. They are with CUBIC's fast convergence, which both sides lacked at first:
whoever came first then kept 83 to 98% of 1 Gbit/s.

| Mbit/s, round trip and queue in ms | TCP came first | we came first |
|---|---|---|
| 10, 10, 50 | 27-43% | 29-40% |
| 10, 40, 50 | 37-59% | 43-57% |
| 100, 10, 20 | 30-46% | 37-50% |
| 100, 40, 40 | 14-25% | 23-28% |
| 100, 10, 100 | 17-35% | 27-42% |
| 100, 40, 10 | 34-68% | 31-72% |
| 400, 10, 20 | 17-23% | 17-30% |
| 1,000, 40, 40 | 20-27% | 39-68% |

TCP is never starved, and we often get less than half. The brake costs us up to 14 points of that.

## Queues of seconds

On links of 32 kbit/s nothing is lost, so the first window of 1 MiB was never cut. The sender's 50 pings a second, of 9 bytes each, took all of the link in headers. And spreading put 12 s of data into its queue, where no reset reaches it.

| | longest gap, s |
|---|---|
| before | 39-53 |
| a cut whenever the queue is over half a second, alone | 24-38 |
| after a short packet, a pause of a fifth of the queue, alone | 26-32 |
| both, with one such cut at most | 18-34 |
| **and a pause of half the queue** | 19-27 |
| TCP | 27 |

The pause is now only for links that deliver under 64 kbit/s, since it holds up data too. With that, only the test's three seeds were run.

## Jitter

Five links of 25 Mbit/s with 30 ms of jitter get 22 to 27% from 20 to 40 s. TCP and the quick model both get 37%, so most of the gap to a half is the router's. One link alone, with a backlog, gets 57%. With 200 ms of jitter it gets 23% of 8 Mbit/s.

- Pacing by the mean round trip, in bursts of one packet, took that one link to 81% and 43%. The mesh gained a few points at most.
- Doing so only while there are waits (d518df85) gave 27% at 200 ms, and brought back losses on a plain line. It was taken out.
- Pacing at 23 Mbit/s, fixed by hand, gave the mesh 26 to 32%.
- With 1% loss as well the share is still a tenth. The jitter passes for a full queue, so the loss is never learnt as usual.
