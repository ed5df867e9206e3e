# What a packet costs on machines that tunnel their traffic

**The question, written before the run.** Coding over QUIC gained on one 32-core host and collapsed on 23 rented machines, which tunnel
their traffic on their own cores. The simulator is to reproduce that from measured prices, and no single host has this one. How many
datagrams of 1,207 bytes a second does such a machine pass, for how much CPU, and with what queue? The smallest test is one sender of
8 cores and four receivers of 4, for about a minute.

## Method

One run, at the default MTU of 60,000, with no added delay or loss. A script sent batches of 16 datagrams at a set rate for 2 s, to one
receiver or to all four in turn. Cores are the machine's busy time less the script's own, and are good to about 0.1.

| offered a second | to | arrived | sender's cores | each receiver's cores | wait beyond the least: median, p99 in ms |
|---|---|---|---|---|---|
| 10,000 of 1,207 bytes | one | all | 0 | 0.13 | 0.6, 2.2 |
| 40,000 | one | all | 0.19 | 0.44 | 1.1, 4.3 |
| 80,000 | one | 46,400 | 0.20 | 0.68 | 33, 42 |
| 80,000 | four | all | 0.35 | 0.20-0.51 | 0.3-0.6, 1.3-4.4 |
| 160,000 | four | all | 0.38 | 0.40-0.68 | 0.5-1.4, 2.4-7.3 |
| 3,000 of 59,000 bytes | one | 1,053 | 0.03 | 0.35 | 30, 38 |
| 6,000 of those | four | 1,026 at the first, and all at the others | 0.26 | 0.35-0.59 | 0.4-32, 22-48 |

## Answer

**A datagram is cheap.** A machine sends 160,000 a second for 0.4 cores, which is twice what the coded stream needs. One pair of
machines stopped at 460 to 500 Mbit/s whatever the size, behind a queue of 35 ms. The other three pairs carried the 700 that they were offered.

The guess before had been 25 µs a datagram. With it the simulator reproduced the collapse at once, and [for the wrong reason](collapse-on-machines.md).
The simulator has no limit for a pair of machines.
