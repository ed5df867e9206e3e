# Why coding over QUIC collapses on rented machines

**The question, written before the run.** [A datagram is cheap there](packet-cost-on-machines.md), so the tunnel's CPU does not explain the collapse.
Which thread or queue is full when it happens? No single host and no smaller cluster has shown it, so the test is the same 23 machines, with
a build that times each step, for four short runs.

**The answer: none is full.** The machines stall for milliseconds at a time, and hand over datagrams one by one. Together those make packets late, and the router then holds
itself back while most cores are idle. The code across paths is not at fault, since a backlog is sent without it.

## What the machines showed

One run each of 24 s, with the timed build e98546a3. The collapse came again. Its hosts were stopped during the final reading, so only its live stream was checked.

- In the collapse, the busiest thread of an endpoint took 0.50 of a core. The endpoints' machines used 3.3 and 1.8 cores of 8, and the relays' 0.5 to 1.3 of 4.
  A thread waited 4 to 120 µs for a core on average. No socket's buffer overflowed, and the sender's tunnel dropped 0.1%.
- **The hosts steal time:** 0.17 s for each second of work on average, and over 0.48 in a tenth of the samples. A machine keeps its share for some ten seconds.
  While the sender's was 0.6 to 0.8 it sent 200 to 290 Mbit/s, and at 0.36 about 450. A receiver that lost as much still got the full rate with default settings.
- **There is no segmentation offload.** Reading takes 6 µs a datagram, against 0.6 in a batch. The receiver's links took 0.50 cores for 54 MB/s over QUIC, and 0.29 for 87 MB/s over TCP.
- A signature takes 1.15 to 1.65 times as long as on the host of the benchmarks.
- A tunnel takes about 36 µs for a batch, 2.2 µs a packet and 2.8 ns a byte, at each end.

## Simulated against measured

`--machines sites` has all of that. The kernels count how much is stolen, but not in what pieces. **So the mean stall is fitted,** to `corvane` with default settings.
With 3, 5 and 7 ms its p99 was 134-219, 201-445 and 246-443, the last with too many crossings. I took 5. I had by then seen the code over QUIC collapse on seed 1 with both 3 and 9.

Simulated: 71c8d8de, seeds 1 to 3, 20 s. Measured: the earlier runs without a cap, and then the new one. Cells are the median / p99 in ms.

| | measured | simulated |
|---|---|---|
| `calm` | 87 / 197; 75 / 181 | 93 / 141; 68 / 102; 81 / 127 |
| its crossings | 16; 12 | 14; 14; 15 |
| `corvane` | 120 / 395; 110 / 591; 262 / 596; 152 / 363 | 80 / 188; 86 / 287; 83 / 194 |
| its crossings | 27; 28; 16; 18 | 28; 23; 24 |
| the code over TCP | 94 / 297; 105 / 234 | 78 / 170; 72 / 107; 90 / 234 |
| **the code over QUIC** | **3,230 / 4,706; 7,815 / 19,104** | **6,869 / 8,651; 2,611 / 4,706; 3,742 / 4,891** |
| saved a second | 33,400; 28,000 | 21,100; 29,000; 29,100 |
| no code, held to QUIC | medians of 270 to 570 | 5,947 / 7,627; 2,611 / 4,714; 3,742 / 4,891 |

Two misses remain. Tails over TCP are about half the real ones, perhaps because its model has no real window. And QUIC without the code collapses in the simulator,
where one real run on other machines was only slow.

## The cause, by taking things away

The code over QUIC, simulated on the same three seeds:

| | median | p99 |
|---|---|---|
| as it is | 6,869; 2,611; 3,742 | 8,651; 4,706; 4,891 |
| no stolen time, `X_STEAL=0` | 74; 77; 76 | 193; 133; 152 |
| with offload, `X_OFFLOAD=1` | 389; 118; 330 | 836; 816; 916 |
| the router's window three times as wide, `X_WINDOW=3` | 4,078; 983; 166 | 4,723; 1,886; 366 |
| that, and no gauge of the line, `X_STATED=80000`, seed 1 | 1,225 | 2,076 |

1. Lone datagrams nearly double the work of the threads that carry data, and stolen time grows with work. So a third or more of the large frames meet a link whose round trip is 5 ms above its least.
2. The router calls a quarter or more of its packets lost, whether the gang has dropped them or they are late.
3. **Its window is then full at 68 to 97% of its turns** (seed 2). That window is twice the acknowledged rate times the round trip, so it shrinks with the rate that it limits.
4. With a wider window, the gauge of the line takes the same waits for a full line, and holds the sender to 400 to 800 Mbit/s where there is no line.
5. So the backlog of the first second never drains, and the code, which would hide late packets, is never used. Seeds 2 and 3 give the same figures with it and without.

QUIC's own window had been cut for only 2 to 4% of the large frames, and its MTU had not fallen.

## What follows for the data path

- More cores would not help, nor would a router that only does less when cores are short. Waits of a few milliseconds at each hop must not lower the rate.
- A backlog has to be able to drain at the loss that the gang causes, which argues for coding it too.
- Over QUIC, count datagrams. Without offload, larger ones or fewer bytes matter more than fewer signatures.

## Wrong guesses

That the tunnels' CPU was full: [it is not](packet-cost-on-machines.md), although a simulator with that guess collapsed just as well. That processes waited for cores: they do not.
That a wider window is the cure: it was with stalls of 3 ms on one seed, and is not in general.
