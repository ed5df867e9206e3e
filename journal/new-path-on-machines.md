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

## Against 5d7c667

So links now take TCP where the MTU is this large. a517c4ca ran in turn with 5d7c667 on fresh machines, with default settings, for 26 s on seeds 66101 to 66103. The first two seeds had been used above.
Every run kept 99% of the rate or more, and had every message checked. The path's own round trip was 44 to 45 ms, and 48 to 51 at the p99.

| sender's line | program | median, ms | p99, ms | crossings | CPU, s |
|---|---|---|---|---|---|
| no cap | 5d7c667 | 168 / 131 / 152 | 610 / 309 / 468 | 20.4 / 21.5 / 18.6 | 236 / 244 / 238 |
| | a517c4ca | 110 / 95 / 84 | **287 / 220 / 117** | 14.5 / 14.4 / 16.0 | 257 / 263 / 262 |
| 1 Gbit/s | 5d7c667 | 109 / 140 / 198 | 380 / 466 / 615 | 16.1 / 17.0 / 16.5 | 204 / 214 / 230 |
| | a517c4ca | 82 / 99 / 108 | **115 / 235 / 226** | 13.1 / 12.6 / 13.3 | 248 / 256 / 269 |

The target is 150 ms and a third of the old figure. Two runs of six meet it. QUIC was not run again, and nothing was run at an MTU of 1,500.

## With paced shards

**The question, written before the run.** Shards now leave one by one, the pace no longer falls with late wake-ups, and QUIC sessions outlive outages. Does that bring the p99 within 150 ms on these machines,
and is QUIC now cheap enough there to delete the rule that chooses TCP by the MTU?

A candidate (45695bb9 with 557ca24b's links, without link-time optimisation) ran for 26 s on seeds 66101 to 66103, with no cap. The two transports took turns. The path's own round trip was 47 ms, and 52 at the p99.

| | median, ms | p99, ms | crossings | CPU, s |
|---|---|---|---|---|
| TCP | 79 / 91 / 86 | 198 / 181 / 132 | 15.2 / 15.2 / 16.1 | 245 / 248 / 260 |
| QUIC | 83 / 79 / 100 | 108 / 139 / 182 | 13.4 / 14.0 / 13.0 | 277 / 285 / 287 |

QUIC now has the shorter tail on two seeds of three, for an eighth more CPU. So the rule can go.

**The next question, also written first.** With that rule gone, does c98b9259 meet the target in turn with 5d7c667, capped and not?

**It does not, and under the cap it is worse than a517c4ca was over TCP.** The seeds and the length are as above, and the path's round trip was 46 ms. All runs had the full rate, and no violation.

| sender's line | program | median, ms | p99, ms | crossings | CPU, s |
|---|---|---|---|---|---|
| no cap | 5d7c667 | 80 / 90 / 79 | 200 / 322 / 231 | 25.8 / 28.0 / 25.6 | 281 / 293 / 284 |
| | c98b9259 | 66 / 67 / 81 | **86 / 98 / 222** | 12.8 / 13.4 / 11.4 | 300 / 302 / 290 |
| 1 Gbit/s | 5d7c667 | 106 / 142 / 159 | 322 / 665 / 1,136 | 15.4 / 17.2 / 16.0 | 202 / 219 / 211 |
| | c98b9259 | 89 / 84 / 277 | **165 / 718 / 4,354** | 12.4 / 12.4 / 12.6 | 309 / 317 / 317 |

The last run fell behind after 8 s, and had not caught up at its end. The cause is not known. Both programs got worse from run to run, so the machines may have.
But I deleted the rule on uncapped runs alone, and TCP was not run under the cap.
