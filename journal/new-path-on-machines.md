# The new data path on rented machines

**The question, written before the run.** The prototype of coding over QUIC gained on one host, and [collapsed on 23 machines](collapse-on-machines.md). The simulator
says that the new router and links do not, but its stalls were fitted to the old ones. Do they hold the full rate there, and does QUIC or TCP give the shorter tail?
No single host has those stalls, so the test is the same 23 machines, for a few short runs.

## The first candidate

f484cd30, without link-time optimisation, on `corvane` for 26 s. One run each, in this order. A datagram that was passed along one machine of each site and back took 48 and 54 ms at the median, and 55 and 67 at the p99.
The machines tunnel their traffic at an MTU of 60,000, and their processors differ.

| sender's line | program | seed | median / p99, ms | crossings | CPU, s |
|---|---|---|---|---|---|
| no cap | QUIC | 66101 | about 125 / 400* | | |
| | 5d7c667 | 66101 | about 215 / 600* | | |
| | TCP | 66101 | 88 / 281 | 12.1 | 287 |
| | QUIC | 66102 | 75 / 230 | 14.1 | 403 |
| 1 Gbit/s | QUIC† | 66101 | 332 / 1,136 | 15.6 | 424 |
| | TCP | 66101 | 97 / 314 | 11.3 | 288 |
| | QUIC | 66102 | 106 / 466 | 13.2 | 406 |

\* Judged from the figures of single seconds. The hosts were stopped during the final reading, so only the live stream was checked. † The cap came into force late in this run.

Nothing collapsed. But TCP had the shorter tail on the same seed, for two thirds of the CPU, where on one host QUIC wins by 117 ms to 318.
