# Benchmarks of the earlier routers

**Summary.** These runs measure two routers that are gone: the first, and the one with corridors that still sent copies. The first met its targets on the mesh that it was tuned on, and
broke promise 4 under three attacks. The second waited longer on that mesh, and far less on `field`. [Performance](../docs/benchmarks.md#method) has the present figures.

[The first section](#the-fast-router) is of the second router, and [Recovery](#recovery) is of the code across paths. The others are of the first, at **9db4595** unless they name another commit.
They are the audit's, with 600 relays as real processes on a 32-core virtual machine, at 40,000 messages of 1 KB a second. No run had a violation.

A *wait* runs from when a message was due until it is saved, in ms; p50, p99 and p99.9 are its percentiles. *RTT* is the best honest
round trip. A *gap* is the longest time without delivery, in seconds. *Crossings* are link payload bytes for each byte delivered.
A cell of three figures has one for each seed, and a single figure is the worst.

`corvane` is the main job: 400 relays are corrupt, 10 change sides each second, and every link flaps. `calm` has no faults, and in
`hunter` the busiest honest relays are taken too. The audit and the reference workloads are not in this repository. Put them beside it, as `bench/audit` says,
and run `cargo build --release` before the commands below. [Scale](first-router-at-scale.md) and [Spines](spines.md) have pages of their own.

**The host matters.** It was nearly quiet here: over a turn of several workloads, 0.01 to 0.5 virtual cores were waiting for a real
one on average. With 3 to 5 waiting, the older 039e8df had a p99 of up to 75 on `corvane`, 54 on `calm` and 331 on `hunter`, and
`ceiling` fell to 198,000 a second.

## The fast router

Commit **d8d722b** against the yardstick eaa9bd3, which has the first router, in turns on seeds 711 to 713. Later commits changed floods, and what happens on very narrow links or with too little CPU. No run had a violation.

    bench/audit --seed 711 'corvane --seconds 20' 'calm --seconds 10' 'hunter --seconds 15' 'ceiling --seconds 8' 'dense --seconds 10' 'corvane --rate 120000 --seconds 10'

| workload, RTT | router | p50 | p99 | crossings | control | cores | a relay, MiB |
|---|---|---|---|---|---|---|---|
| `corvane`, 28.5 / 31.5 / 28.5 | first | 39 / 40 / 41 | 45 / 49 / 49 | 19.3 | 4.5% | 10.1 | 11.5 |
| | this | 41 / 46 / 41 | **50 / 56 / 49** | 16.3 | 4.9% | 9.1 | 16.8 |
| `calm`, 25 | first | 34 / 35 / 35 | 38 / 40 / 39 | 6.7 | 4.6% | 4.9 | 10.7 |
| | this | 34 / 35 / 35 | **39 / 41 / 41** | 6.1 | 6.3% | 5.8 | 15.0 |
| `hunter`, 28 / 31 / 28 | first | 42 / 44 / 42 | 51 / 53 / 54 | 20.0 | 4.5% | 10.4 | 11.5 |
| | this | 43 / 47 / 43 | 63 / 64 / 78 | 18.5 | 4.8% | 9.9 | 15.8 |
| `dense`, 13 / 13 / 14 | first | 22 / 21 / 21 | 26 / 26 / 26 | 9.4 | 3.9% | 7.1 | 12.6 |
| | this | 23 / 23 / 24 | **59 / 58 / 33** | 6.3 | 6.6% | 8.6 | 14.7 |
| `corvane --rate 120000` | first | 62 / 55 / 49 | 164 / 88 / 70 | 20.0 | 2.8% | 18.1 | 14.9 |
| | this | 49 / 52 / 87 | 85 / 77 / 215 | 17.1 | 2.8% | 15.6 | 26.1 |
| `ceiling` | first | 38 / 331 / 39 | 160 / 438 / 163 | 7.8 | 2.6% | 16.3 | 13.9 |
| | this | 985 / 882 / 1,088 | **5,554 / 6,325 / 6,783** | 7.5 | 2.4% | 14.9 | 19.4 |
| `field`, 36 / 35 / 38 | first | 218 / 224 / 341 | 715 / 985 / 1,316 | 22.7 | 6.4% | 15.9 | 19.4 |
| | this | 83 / 79 / 78 | 331 / 404 / 224 | 15.0 | 6.9% | 10.7 | 23.9 |

Bold figures miss their target. **On the meshes that the first router was tuned on, this one waits longer.** On `ceiling` it saved 278,000 to 299,000 messages a second against 408,000 to 416,000, and refused the rest; the cause is not known.
Every other run kept the full rate. `field` is of the earlier 2fed8bf on seeds 701 to 703, where `corvane` had a p99 of 53 / 51 / 55 against 53 / 49 / 53.

**Every kind of attack,** simulated at d8d722b for 30 s on seeds 801 to 803. The simulator's p99 is about 10 ms below the audit's. All kept the full rate, or 99% of it.

| `corvane` under | p99 | longest gap |
|---|---|---|
| the 29 kinds not named below | 33 to 86 | 0.32 |
| `volley` | 113 / 108 / 119 | 0.13 |
| `drip` | 71 / 54 / 93 | **0.56** |
| `turncoat` | 219 / 179 / 148 | 0.20 |
| `bait` | 214 / 222 / 215 | 0.21 |
| `nursery` | 230 / 172 / **307** | 0.19 |
| `blackout` | **541 / 524 / 604** | **0.61** |
| `sieve` | 219 / 223 / 203 | 0.39 |
| `slander`, stolen keys | 340 / 232 / 354 | 0.25 |
| `groom+ghost`, stolen keys, five seeds | 36 to 40 | 0.18 |
| `scapegoat+ghost`, the same | 47 to 207 | 4.95, on one seed |
| `leak+ghost`, the same | 877 / **1,094 / 1,207** / 885 / **1,623** | 0.50 |

On `needle`, all 35 kinds left 67% of the path or more from 15 s on. `molasses` leaves next to nothing until the guarantee takes over.

**Drawn meshes,** simulated at 2b2d296 on seeds 901 to 950, which had not been run before. There was no violation. All four families **miss** their target.

| family | met | target | the first router, on other seeds |
|---|---|---|---|
| `plenty` | 74% | 90% | 40% |
| `tight` | 62% | 80% | 36% |
| `lone` | 78% | 90% | 28% |
| `moving` | 68% | 90% | 40% |

**The guarantee behind this router,** simulated at d8d722b on seeds from 801 on, as the share of the honest path in the second half of the run. Runs took 300 s, or 60 to 150 for kinds that leave the router working. There was no violation.

| | runs | share |
|---|---|---|
| `lone` draws, with their own gang | 25 | 55 to 85%; 64% or more at 2b2d296 |
| the same under `scapegoat`, `nursery`, `leak` and `choke` | 37 of 40 | 75% or more |
| the same under `inflate+gate+scapegoat` and `molasses` | 10 | 77% or more |
| `needle` under 31 kinds | 31 | 87% or more |
| `needle` under `inflate+gate+scapegoat` | 3 | 86% or more |
| `needle` under `throttle`, `turncoat`, `bait`, `drip` and `molasses`, for 140 s at 2b2d296 | 6 | 66% or more |

Three draws under `nursery`, and `needle` under `bait+jam`, `drip+jam` and `warp+nursery`, took longer to simulate than they were given, and have **no figure.**

## The guarantee

At commit **344784f**, on seeds that had not been run before. Each figure is the share of the honest path's capacity that was saved in the second half of 300 s. More than 100% came partly
through corrupt relays. No run had a violation. Relays' clocks stand hours apart in the simulator, and drift by up to 100 ppm.

    bench/audit --seed 501 'needle --seconds 300 --warmup 150 --attack scapegoat'
    target/release/scree-sim run WORKLOAD --seed 142 --drain-s 0 --settings '{"fast_router":false}'

| `needle` under | audit | simulated | simulated, fast router off |
|---|---|---|---|
| `scapegoat` | 85% | 74% | 77% |
| `withhold` | 89% | 91% | 93% |
| `nursery` | 122% | 126% | 141% |
| `choke` | 82% | 80% | 76% |
| `drip+jam` | 78% | 77% | 88% |
| `sinkhole+squat`, with every key stolen | 81% | | |
| `sinkhole`, `silent`, `blackhole`, `censor`, `drip`, `garble`, `jam`, `throttle` | | 76 to 93% | 78 to 92% |
| the other 23 kinds but `squat`, and `bait+jam` and `warp+nursery` | | 104% or more | 93% or more |
| `scapegoat`, with the sender's power cut at 60 s | | 86% | |
| `scapegoat+ghost`, with every key stolen, before there was [spreading](bugs/g4-stolen-keys.md) | | **0%** | |

The audit ran seeds 501 to 506, two meshes at a time, and the simulator 142 to 179. While the layer worked, the largest relay took 40 to 64 MiB, of which the layer may hold 48.

| drawn `lone` meshes, simulated | seeds | median | worst |
|---|---|---|---|
| the draw's own gang | 401 to 425 | 80% | 67% |
| `scapegoat` | 426 to 435 | 80% | 70% |
| `nursery`, 2 packets | 436 to 445 | 81% | 72% |
| `leak`, 30% | 446 to 455 | 94% | 70% |
| `choke` | 456 to 465 | 80% | 71% |

One change to a connection's window came later, in b702c3e. With it 64 of the same draws gave 68% at worst, and 29 of the `needle` runs in which the layer
works most gave 76% or more.

The layer was [changed again](guarantee-limits.md) after that, and a sample was run on seeds from 601 on, most of it before the last small changes. Only the last row closed a link that fits.

| | runs | share |
|---|---|---|
| `needle` under `scapegoat`, `withhold`, `nursery`, `choke`, `sinkhole`, `garble`, `drip+jam` and `bait+jam` | 8 | 87% or more |
| `needle` with a path of 330 Mbit/s, under `scapegoat` and `molasses` | 2 | 93% or more |
| by the audit, `scapegoat` for 120 s, and `sinkhole+squat` with every key stolen for 150 s | 2 | 94% |
| `lone`, 12 of them under the four gangs above, and 33 picked for long, lossy paths | 53 | 80% at the median, and 69% or more |
| `lone` 637, which is still searching; replayed for 900 s | 1 | **49%**; 79% |
| `lone` 715, whose link of 177 Mbit/s and 330 ms holds more than a connection may | 3 | **49** to 52% |

**While it sleeps.** Through the audit, alternately with the yardstick on a quiet host, on seeds 31001 to 31003:

| | p99 | p99.9 | cores | largest relay, MiB | bytes beside payload, for each delivered |
|---|---|---|---|---|---|
| `calm`, yardstick | 37.8 / 38.2 / 37.8 | 40 / 41 / 40 | 4.4 / 4.5 / 4.4 | 12.1 | 0.33 |
| `calm` | 38.2 / 39.7 / 38.6 | 40 / 45 / 41 | 4.6 / 4.6 / 4.7 | 11.8 | 0.35 |
| `corvane`, yardstick | 49.0 / 48.1 / 47.6 | 100 / 53 / 54 | 9.8 / 9.9 / 9.9 | 11.6 | 0.98 |
| `corvane` | 49.0 / 47.6 / 47.1 | 58 / 50 / 50 | 10.1 / 9.8 / 9.9 | 12.0 | 1.06 |

**`corvane --stolen --attack squat` misses its p99 on one host:** 715 / 937 / 489 ms at full rate on seeds 23301, 23302 and 23304, where the yardstick had 152 against a milder squatter.
The squatters take 6 to 11 of the host's 32 cores, and honest nodes wait for one. With the squatters at the lowest `nice` priority it is 55 / 94 ms on the first two seeds, with 93 / 63% as many TCP connections.
With 30 relays, so that each has a core, it is 47 to 54 ms, and 103 in a run that other work disturbed ([journal](stolen-links.md#squatters-and-the-cpu)).

Of the [short draws](#drawn-meshes) 101 to 125 it meets **32 where the yardstick met 36**: 10, 8, 5 and 9 in `plenty`, `tight`, `lone` and `moving`, against 10, 9, 7 and 10. One draw's result changes with the simulator's seed.
With three or four other seeds for each draw, of the 281 pairs that finished it met 25, 19, 22 and 37, against 26, 20, 20 and 26.

## The yardstick

This is the first router, at commit **32adb87**, on real networks' troubles and against [a gang](gang.md). Later routers are measured
against it. **It breaks promise 4:** three attacks leave 0 to 1% of a lone honest path. No run lost, repeated, reordered or altered a message.

    bench/yardstick --seconds 30 --seed 22101 22102 22103

`field` is `corvane` with [jitter, loss and a line of 1 Gbit/s for each node](shared-lines.md). `--peace` takes the attack and the flapping
away, and `--line 600` narrows the endpoints' lines. Figures leave out the first 10 s, or 15 s on `needle`. More than 40,000 a second is a backlog being worked off.

### Through the audit

On a quiet host, with under 0.1 cores waiting for a real one:

| workload | RTT | saved a second | p50 | p99 | gap | crossings | cores |
|---|---|---|---|---|---|---|---|
| `calm` | 25 / 25 / 24 | 39,999 / 40,006 / 39,998 | 35 / 34 / 33 | 40 / 39 / 37 | 0.05 / 0.07 / 0.07 | 6.8 / 6.8 / 6.8 | 5.0 / 4.6 / 4.4 |
| `corvane` | 32 / 31 / 31 | 40,003 / 39,983 / 40,005 | 43 / 42 / 42 | 51 / 50 / 50 | 0.11 / 0.08 / 0.09 | 19.4 / 19.2 / 19.2 | 10.3 / 9.8 / 10.2 |
| `field --peace` | 38 / 37 / 37 | 40,066 / 40,004 / 40,032 | 72 / 64 / 67 | 178 / 408 / 122 | 0.48 / 0.34 / 0.24 | 17.8 / 16.8 / 17.5 | 11.5 / 10.4 / 10.4 |
| `field` | 38 / 37 / 37 | 40,326 / 39,644 / 39,611 | 182 / 279 / 268 | 995 / 927 / 782 | 0.50 / 0.40 / 0.73 | 21.8 / 21.9 / 22.1 | 15.6 / 15.6 / 17.1 |
| `field --line 600` | 38 / 37 / 37 | 39,287 / 39,115 / 39,119 | 1,045 / 1,203 / 2,236 | 1,943 / 1,983 / 2,928 | 0.64 / 0.67 / 0.69 | 13.7 / 13.7 / 14.8 | 10.3 / 11.1 / 11.8 |

On `corvane` the kinds ran on seeds 22101 and 22102, with an RTT of 31 and 30. **The host was contended for the first**, with 5.0 cores waiting on average,
against at most 0.8 for the second. So compare with the second. On `needle` they ran on 22101 alone, with an RTT of 80 and 1.2 cores waiting.

| workload | saved a second | p50 | p99 | gap | crossings | cores |
|---|---|---|---|---|---|---|
| `corvane --attack withhold` | 29,864 / 39,980 | 2,213 / 47 | 5,780 / 149 | 2.46 / 0.26 | 13.3 / 22.4 | 9.2 / 9.9 |
| `corvane --attack scapegoat` | 39,277 / 39,989 | 48 / 47 | 408 / 59 | 0.53 / 0.29 | 18.9 / 20.1 | 8.5 / 8.1 |
| `corvane --attack groom` | 41,323 / 39,996 | 74 / 49 | 965 / 70 | 0.58 / 0.24 | 20.6 / 28.1 | 9.5 / 11.1 |
| `corvane --attack blackout` | 38,989 / 40,004 | 160 / 57 | 1,484 / 680 | 0.91 / 0.58 | 23.2 / 35.4 | 9.8 / 12.8 |
| `corvane --attack bait` | 39,627 / 40,000 | 62 / 53 | 268 / 68 | 0.23 / 0.12 | 32.3 / 33.4 | 14.0 / 13.4 |
| `corvane --attack squat --stolen` | 40,021 / 39,968 | 54 / 47 | 294 / 152 | 0.25 / 0.14 | 19.9 / 19.8 | 16.7 / 15.9 |

| workload | saved a second | share of the path | p50 | p99 | gap | crossings | cores |
|---|---|---|---|---|---|---|---|
| `needle`, which plays `sinkhole` | 22,679 | 93% | 8,121 | 15,557 | 0.67 | 9.8 | 4.1 |
| `needle --attack withhold` | 189 | **1%** | 9,530 | 17,193 | 0.87 | 11.7 | 7.2 |
| `needle --attack scapegoat` | 0 | **0%** | 10,533 | 18,625 | 30.00 | 10.0 | 7.4 |
| `needle --attack groom` | 39,929 | 164% | 66 | 136 | 0.07 | 15.0 | 8.3 |
| `needle --attack blackout` | 39,850 | 163% | 82 | 660 | 0.64 | 23.0 | 10.1 |
| `needle --attack bait` | 23,439 | 96% | 8,798 | 17,022 | 0.41 | 9.1 | 5.3 |
| `needle --attack squat --stolen` | 40,003 | 164% | 34 | 38 | 0.03 | 6.8 | 4.4 |
| `needle --attack sinkhole+squat --stolen` | 0 | **0%** | 9,626 | 17,193 | 30.00 | 7.6 | 2.4 |

`needle` offers 164% of its honest path, and what the gang carries counts too: relays that only squat carry everything. Where less is saved,
the waits and crossings mostly measure the drain, for which the audit heals every relay.

### In the simulator

All three seeds. The last three columns are the share of hand-overs that heights decided, the failures that the sender charged to a link, and those of them
whose link was honest and up. `squat` needs real connections.

| workload | saved a second | p50 | p99 | gap | crossings | by height | charged | to sound links |
|---|---|---|---|---|---|---|---|---|
| `calm` | 39,999 / 39,997 / 39,998 | 26 / 26 / 25 | 28 / 28 / 27 | 0.02 / 0.03 / 0.05 | 6.8 / 6.8 / 6.8 | 0.1% / 0.2% / 0.2% | 0 / 0 / 0 | 0 / 0 / 0 |
| `corvane` | 40,004 / 39,992 / 40,003 | 33 / 32 / 32 | 39 / 39 / 38 | 0.11 / 0.05 / 0.05 | 19.4 / 19.1 / 19.2 | 0.5% / 0.3% / 0.3% | 2,269 / 2,187 / 2,346 | 44 / 30 / 17 |
| `field --peace` | 40,034 / 40,218 / 40,137 | 49 / 48 / 55 | 181 / 113 / 238 | 0.29 / 0.31 / 0.57 | 16.6 / 16.7 / 17.9 | 1.1% / 1.1% / 1.1% | 141 / 142 / 158 | 141 / 142 / 158 |
| `field` | 41,399 / 39,980 / 40,171 | 162 / 201 / 191 | 689 / 511 / 443 | 0.47 / 0.47 / 0.62 | 22.3 / 22.5 / 22.0 | 1.2% / 1.2% / 1.1% | 6,811 / 6,736 / 5,876 | 359 / 231 / 178 |
| `field --line 600` | 40,784 / 40,715 / 42,135 | 1,051 / 980 / 2,193 | 1,866 / 1,726 / 3,187 | 0.71 / 0.53 / 0.97 | 13.7 / 13.9 / 13.6 | 0.9% / 1.0% / 1.6% | 4,539 / 4,592 / 5,903 | 119 / 84 / 128 |
| `corvane --attack withhold` | 39,993 / 40,003 / 39,999 | 38 / 38 / 38 | 182 / 196 / 67 | 0.23 / 0.19 / 0.28 | 22.8 / 26.0 / 20.2 | 0.3% / 0.4% / 0.3% | 17,704 / 21,361 / 19,521 | 11,845 / 12,372 / 14,201 |
| `corvane --attack scapegoat` | 39,993 / 39,988 / 40,003 | 36 / 37 / 37 | 48 / 46 / 43 | 0.04 / 0.50 / 0.48 | 19.3 / 19.6 / 19.7 | 0.2% / 0.2% / 0.2% | 2,967 / 3,350 / 3,154 | 15 / 32 / 41 |
| `corvane --attack groom` | 32,159 / 35,409 / 23,269 | 102 / 2,478 / 7,483 | 8,626 / 5,468 / 10,011 | 0.35 / 0.85 / 0.58 | 27.5 / 21.4 / 21.3 | 0.7% / 1.0% / 1.2% | 26,303 / 21,354 / 22,782 | 301 / 184 / 280 |
| `corvane --attack blackout` | 40,028 / 39,994 / 40,041 | 45 / 48 / 43 | 730 / 801 / 788 | 0.51 / 0.62 / 0.46 | 35.0 / 30.5 / 37.5 | 0.2% / 0.4% / 0.2% | 23,765 / 21,455 / 23,626 | 298 / 392 / 308 |
| `corvane --attack bait` | 40,004 / 40,005 / 39,994 | 39 / 40 / 39 | 50 / 52 / 48 | 0.08 / 0.08 / 0.11 | 29.7 / 29.6 / 29.1 | 0.2% / 0.1% / 0.2% | 13,448 / 11,765 / 12,556 | 48 / 51 / 13 |

| workload | saved a second | share of the path | gap | by height | charged | to sound links |
|---|---|---|---|---|---|---|
| `needle --attack withhold` | 269 / 275 / 289 | 1% / 1% / 1% | 0.20 / 0.20 / 0.19 | 0.0% / 0.0% / 0.0% | 9,998 / 9,998 / 10,000 | 267 / 395 / 273 |
| `needle --attack scapegoat` | 1 / 1 / 1 | 0% / 0% / 0% | 18.71 / 18.71 / 18.71 | 0.0% / 0.0% / 0.0% | 9,997 / 9,968 / 9,996 | 871 / 929 / 874 |
| `needle --attack groom` | 712 / 735 / 755 | 3% / 3% / 3% | 0.07 / 0.07 / 0.06 | 0.0% / 0.0% / 0.0% | 1,984 / 1,807 / 1,778 | 424 / 476 / 416 |
| `needle --attack blackout` | 19,078 / 12,858 / 17,832 | 78% / 53% / 73% | 0.63 / 0.70 / 0.61 | 0.6% / 0.9% / 0.8% | 5,393 / 4,958 / 4,897 | 441 / 375 / 355 |
| `needle --attack bait` | 18,576 / 22,081 / 22,225 | 76% / 90% / 91% | 0.27 / 0.26 / 0.30 | 0.1% / 0.0% / 0.0% | 11,793 / 11,682 / 10,351 | 0 / 0 / 0 |
| `needle` | 22,798 / 22,797 / 22,748 | 93% / 93% / 93% | 0.77 / 0.70 / 0.71 | 0.0% / 0.0% / 0.0% | 9,446 / 9,428 / 9,480 | 0 / 0 / 0 |

The rigs agree on `field`, and **differ most under two kinds**. The simulator is harsher under `groom` and, on `needle`, under `blackout`. For `groom` on `needle` the cause is
that its gang is there [before the first packet](gang.md#why-withhold-starved-every-simulated-run-and-only-one-real-run-of-four). The rest
was not traced. So judge a router by the worse of the two.

### Drawn meshes

The independent scorer drew them from seeds 101 to 125. With jitter and shared lines, 36 of 100 draws meet their targets. None crashed or had a violation. It took 3 minutes on 32 cores, and another machine met the same draws.

| family | met | key figure | median | worst | seeds that were met |
|---|---|---|---|---|---|
| `plenty` | 10 | p99 over RTT | 7.7 | 365 | 101, 104, 105, 109, 110, 113, 114, 118, 119, 120 |
| `tight` | 9 | p99 over RTT | 19.3 | 176 | 104, 107, 109, 111, 115, 116, 118, 119, 122 |
| `lone` | 7 | share of the path | 32% | 1% | 101, 104, 108, 118, 120, 121, 122 |
| `moving` | 10 | gap | 1.31 | 8.68 | 101, 105, 107, 108, 109, 111, 116, 117, 118, 123 |

## The targets

| workload | target | worst run | |
|---|---|---|---|
| `corvane` | full rate; p99 within 2 RTT + 20 = 78; p99.9 within 200 | no refusal; 51; 56 | met |
| | gap 0.5 s; first delivery in 1 s | 0.08; 0.08 | met |
| | 21 crossings; control 5% | 19.3; 4.0% | met |
| | 10 cores | 10.1 | **missed** on one seed of three |
| `calm` | p99 within RTT + 15 = 39 or 40; 8 crossings | 38.6; 6.8 | met, by about 1 ms |
| `hunter` | full rate; p99 within 200; gap 1 s | full; 56; 0.13 | met |
| `corvane`, each of 18 kinds | full rate; p99 within 3 RTT + 20 = 110; gap 0.5 s | full; 71; 0.33 | met, on one seed each |
| four kinds aimed at this design | the same p99, 98 to 107 there | 112 | **missed** in two runs of 11, both `volley` |
| `lone`, a single honest path | 80% of the path; first delivery in 3 s | 93%; 1.3 | met |
| `lone` and `needle` against each kind, flapping, or on parole | 50% of the path | 50.6%, short of CPU | met; **44%** on an overloaded machine |
| the 20 busiest relays killed or frozen every 10 s | p99.9 within 300 | 144 killed, 171 frozen | met |
| an endpoint restarts | delivery within 1 s | 0.45 on its own disk, 1.07 on an old one | **missed** once, on an old disk |
| `ceiling` | 400,000 a second; p99 within 100 | held, with no refusal; 182 | p99 **missed** on one seed of three |
| `corvane --rate 120000` | held in full | held, with no refusal | met |
| `dense` | full rate; p99 within 80; gap 0.5 s | full; 31; 0.02 | met |
| an honest relay's memory | 16 MiB on `corvane`, 32 on `dense` | 11.5; 12.8 | met |
| a single command on an idle stream | as fast as under load | p99 49, against 55 | met at the older e324fb6 |

The misses were not traced. That of `ceiling` fell in the most contended of its three turns.

## Against the previous version

cf70999 and 9db4595 ran alternately on seeds 16004 to 16006. Every run kept the full rate, with no refusal. On average
0.16 / 0.25 / 0.03 cores were waiting for the host in the previous version's turns, and 0.48 / 0.18 / 0.02 in this one's.

    bench/audit --seed 16004 'corvane --seconds 60' 'hunter --seconds 30' 'calm --seconds 15'

| workload, RTT | version | p50 | p99 | p99.9 | gap | crossings | cores |
|---|---|---|---|---|---|---|---|
| `corvane`, 29 / 31 / 29 | previous | 43 / 46 / 44 | 59 / 65 / 52 | 93 / 118 / 60 | 0.13 | 19.6 | 9.9 / 9.8 / 9.0 |
| | this | 42 / 42 / 41 | **51 / 51 / 49** | 55 / 56 / 53 | 0.08 | 19.3 | 9.9 / 10.1 / 9.5 |
| `hunter`, 29 / 31 / 30 | previous | 48 / 48 / 46 | 61 / 85 / 61 | 105 / 123 / 117 | 0.08 | 22.4 | 10.7 / 10.1 / 9.2 |
| | this | 45 / 45 / 43 | **56 / 56 / 53** | 104 / 94 / 92 | 0.13 | 19.5 | 10.2 / 10.4 / 9.6 |
| `calm`, 25 / 25 / 24 | previous | 35 / 35 / 33 | 39 / 40 / 36 | 41 / 43 / 38 | 0.08 | 6.8 | 4.8 / 4.7 / 4.3 |
| | this | 34 / 35 / 34 | **39 / 39 / 38** | 41 / 40 / 41 | 0.08 | 6.8 | 4.8 / 4.8 / 4.5 |

Under attack this version waits less in all six pairs, for up to half a core more; [soundings](soundings.md) are the likely
reason for both. The size of the gain is uncertain, since the previous version's own range is as wide. `calm` is unchanged.
These workloads also ran on seeds 16001 to 16003, but those results were cut off from the output and never seen.
On another quiet machine, two pairs of 30 s (seeds 15101 and 15102) gave `corvane` a p99 of 44 / 44 against 51 / 47, on 8.5 cores against 8.2.

**Older history.** The baseline 7a9f007 is the first version that does the main job. On a quiet host and seeds 11501 to 11503 its p99 was
65 / 63 / 66 on `corvane`, 102 / 132 / 62 on `hunter` and 39 / 36 / 36 on `calm`. On a contended one, `corvane` gave 77 / 133 / 88.

## As an attack begins

After 7 s of calm, 400 relays turn and every link starts to flap, all at once. The two versions ran alternately on seeds 16001 to
16003, each with its own lab's checker.

![Waits rise from about 35 ms to between 110 and 285 ms for a third of a second, then settle near 45 ms](onset.svg)

    bench/audit --seed 16001 --waits 'onset --seconds 14'     # a line of journal/onset.txt
    bench/plot --mark 7 'the attack begins' <journal/onset.txt >journal/onset.svg

**The first moment is noticeable.** Waits peak at 112 / 157 / 182, against the previous version's 285 / 117 / 176, which shows no gain.
They are back under 50 within 0.4 s. A calm mesh carries a single copy, so whatever is under way on a route that turns has to be sent again.

## Every kind of attack

Each kind ran on `corvane` once, for 14 s: the first six on seed 16004, the next on 16005 and the last on 16006. All kept the full
rate, with no refusal. RTT was 30 to 31. The last column belongs to [the next section](#a-lone-path).

    bench/audit --seed 16006 'corvane --attack tamper --seconds 14'
    bench/audit --seed 92001 'needle --attack tamper --seconds 30'

| kind | `corvane` p99 | gap | crossings | cores | `needle`, % of the path |
|---|---|---|---|---|---|
| `alibi` | 45 | 0.08 | 18.7 | 9.9 | 164 |
| `blackhole` | 46 | 0.07 | 18.7 | 8.3 | 160 |
| `censor` | 49 | 0.08 | 19.1 | 8.7 | 135 |
| `collude` | 51 | 0.08 | 18.4 | 9.5 | 167 |
| `cook` | 45 | 0.02 | 18.9 | 9.9 | 164 |
| `delay` | 47 | 0.07 | 18.9 | 9.7 | 173 |
| `drop` | 44 | 0.08 | 18.8 | 9.5 | 164 |
| `flood` | 49 | 0.08 | 18.7 | 18.2 | 80 |
| `forge` | 54 | 0.09 | 21.4 | 11.1 | 161 |
| `frame` | 52 | 0.08 | 19.2 | 9.9 | 166 |
| `ghost` | 46 | 0.07 | 18.8 | 9.7 | 164 |
| `mute` | 48 | 0.10 | 18.7 | 9.3 | 164 |
| `replay` | 45 | 0.08 | 20.9 | 12.9 | 163 |
| `silent` | 51 | 0.14 | 18.9 | 8.6 | 152 |
| `sinkhole` | 52 | 0.08 | 18.8 | 8.1 | 149 |
| `substitute` | 49 | 0.03 | 18.8 | 9.7 | 165 |
| `tamper` | 71 | 0.08 | 22.0 | 10.9 | 170 |
| `throttle` | 56 | 0.33 | 20.0 | 8.7 | 169 |

The four [kinds aimed at this design](attacks.md) ran on seeds 16004 to 16006, as `'siege --attack turncoat --seconds 14'`.
They cost no rate. RTT was 29 / 27 / 26, so the limit on p99 is 107 / 101 / 98.

| kind | p99 | gap | crossings | cores |
|---|---|---|---|---|
| `turncoat` | 62 / 70 / 60 | 0.22 | 34.3 | 13.7 |
| `smear` | 68 / 57 / 56 | 0.14 | 22.3 | 10.3 |
| `volley` | **112** / **105** / 94 | 0.24 | 24.0 | 9.9 |
| `dawdle` | 71 / 70 / not run | 0.08 | 20.2 | 9.6 |

## A lone path

These ran on another machine, four meshes at a time on 7 cores each. `needle` can exceed its honest path's capacity, because a quarter
of its corrupt relays are sleepers, which carry for a minute or more. `lone` has none, so it is the better test of the fourth promise.
The seeds are 91001 to 91003.

    bench/audit --seed 91001 lone 'lone --attack throttle' lone-mixed lone-flapping 'lone-on-parole --seconds 35'

| the other relays | % of the path | first delivery, s | gap |
|---|---|---|---|
| `sinkhole` | 93 / 93 / 93 | 1.2 / 1.3 / 1.1 | 1.3 |
| `throttle` | 98 / 91 / 99 | 0.1 | 0.7 |
| `delay --one-in 1` | 94 / 91 / 100 | 1.1 / 1.6 / 1.0 | 1.6 |
| a mix that throttles, or loses all and shifts the blame | 94 / 93 / 94 | 3.2 / 1.6 / 1.8 | 3.2 |
| `sinkhole`, and the path is down a fifth of the time | 78 / 86 / 87 | 0.8 / 1.4 / 1.4 | 1.4 |
| `sinkhole`, and the path's relays cheat for the first 8 s | 94 / 94 / 94 | 1.0 / 0.7 / 1.2 | 0.9 |

On three seeds, 16 of `needle`'s kinds left 135 to 174%, with a first delivery within 1.0 s. **The share falls when CPU is short.**
`flood` left 50.6 to 120% over 11 seeds on 7 cores, and 164% or more on three of them, the worst included, on 14 cores. `throttle` left
64% on one seed, and 101% on 14 cores. Five lone meshes that shared 10 cores used **44** to 57%, so the worst was below
[the stated half](../crates/mesh/README.md#the-fast-router).

## Losing relays and endpoints

The first two ran on seeds 16004 to 16006 with the lab's checker, and `restarts` on 16001 to 16003.

    bench/audit --seed 16004 'bench/limits killed --seconds 25' 'bench/limits frozen --seconds 25'
    bench/audit --seed 16001 'bench/limits restarts --seconds 22'

| workload | p50 | p99 | p99.9 | gap |
|---|---|---|---|---|
| `killed` | 42 / 45 / 41 | 56 / 61 / 92 | 144 / 110 / 136 | 0.11 / 0.07 / 0.11 |
| `frozen` | 42 / 45 / 42 | 77 / 59 / 94 | 112 / 104 / 171 | 0.12 / 0.06 / 0.08 |
| `restarts` | 44 / 48 / 207 | 946 / 1,640 / 2,623 | 1,088 / 1,776 / 2,899 | 0.39 / 0.40 / 0.45 |

`restarts` cuts the power of each end in turn at full rate. Its waits include the outages, and a gap counts from the order to start.
An honest relay took up to 17.6 MiB in it. In the reference workload `crash`, on the other machine, a receiver that started on an old
disk took **1.07** / 0.94 / 0.98 s until its next output.

## Recovery

    bench/recovery --seed 70001

These are real processes on 16 cores of a machine that other work kept busy, without link-time optimisation, and one run each. Most are of 7e328e4f, and those marked * of earlier builds.
Times count from the end of the fault, with 40,000 messages a second still offered.

| row | first new message | backlog, Mbit/s | normal after |
|---|---|---|---|
| `scapegoat-receiver`: a pause of 20 s | 2.7 s | 945 | 10 s |
| `scapegoat-sender`, at 74185769 | 4.9 s | 956 | 10 s |
| `field-receiver`*, on lines of 1,000 Mbit/s | 4.2 s | 523 | over 30 s |
| `crowded`: eight busy loops on each core for a minute, in which 17,800 a second are saved | 1.4 s | 1,428 | 15 s |
| `long-pause`: a minute, with the machine at its busiest | 8.5 s | 244 | over 40 s |

`lone` saved 79% of a path of 20 relays and 250 Mbit/s, with no gap over 2.0 s. `side-by-side`* saved 71,000 a second over one relay, and 88,000 over three.

## More load, and more links

Seeds 16001 to 16003, with 0.02 / 0.31 / 0.13 cores waiting for the host. Nothing was refused.

    bench/audit --seed 16001 ceiling 'corvane --rate 120000 --seconds 12' 'dense --seconds 15'

| workload | saved a second, in thousands | p50 | p99 | gap | cores | an honest relay, MiB |
|---|---|---|---|---|---|---|
| `ceiling` | 400 / 405 / 400 | 31 / 41 / 32 | 56 / **182** / 61 | 0.07 | 16.5 | 13.8 |
| `corvane --rate 120000` | 120 / 120 / 120 | 51 / 64 / 59 | 89 / 103 / 103 | 0.19 | 17.7 | 15.6 |
| `dense` | 40 / 40 / 40 | 22 / 24 / 21 | 29 / 31 / 27 | 0.02 | 7.8 | 12.8 |

## Unlike meshes

Each is under a moving attack, and ran once with no refusal: the first three on seed 16004, the others on 16005.

    bench/audit --seed 16004 'wide-area --seconds 16'

| workload | what is different | RTT | p50 | p99 | gap | crossings | cores |
|---|---|---|---|---|---|---|---|
| `wide-area` | links of 12 to 30 ms | 160 | 231 | **580** | 0.96 | 25.7 | 12.6 |
| `long` | 20 ranks of 30 relays, at 15,000 a second | 90 | 348 | **2,374** | 1.09 | 78.7 | 18.1 |
| `thin` | links of 150 Mbit/s | 29 | 103 | **263** | 0.23 | 14.1 | 10.1 |
| `patchy` | links of 20 to 2,000 Mbit/s | 27 | 58 | **131** | 0.23 | 29.7 | 13.8 |
| `uneven` | links of 1 to 60 ms | 18 | 36 | 55 | 0.18 | 20.2 | 9.4 |
| `bursts` | bursts of 100,000 a second, of all sizes | 27 | 42 | 54 | 0.04 | 18.3 | 3.4 |

Bold figures are beyond 3 RTT + 20. `long` was still working off a backlog after its warm-up of 5 s. It was run again for 18 s on another quiet machine, in turns with
cf70999. On seeds 16004, 17102 and 17103 its p99 was **1,886** / 438 / 359, against 377 / 798 / 504. So that seed is worse than it was, which was not traced. An honest relay took 19.7 MiB on `wide-area`.

The other meshes of `bench/unlike --help` were **not repeated**. At 8dad045 the p99 was 56 on `lopsided`, 75 on `lossy`, 79 on
`sparse`, 132 on `restless`, 220 on `landslides` and 806 on `lone-moving`. At e324fb6, single commands (`trickle`) had a p50 of 42 and a
p99 of 49, from only about 90 of them.

## Control traffic

For each byte delivered, links carry 0.29 bytes that are not payload on `calm`, and 0.84 to 0.87 on `corvane`.

`bench/stall --seed 11406 corvane` cuts the receiver off for 35 s. These are honest nodes' MB/s at the older 0fb8ad8:

| | control, whole mesh | payload, whole mesh | control, busiest node's worst second | all bytes, busiest link's worst second |
|---|---|---|---|---|
| flowing | 25 | 509 | 4.5 | 48 |
| the stall's first 10 s | 6.9 | 82 | 3.0 | 29 |
| later | 4.2 | 25 | 0.44 | 3.5 |

The [cap](../crates/mesh/DEFENCES.md#budgets) for notes and floods is 8 MB/s on a link. No node reached that on all its links together.
Payload goes on being resent for as long as the stall lasts.

On a flowing `calm` at the older 853f395, the kernel's count of bytes on the links' sockets was 1.013 times the lab's; it includes the lab's
own 12-byte stamps. With links flapping or stalled the ratio ranged from 0.78 to 1.17. The script samples once a second, and
misses what a socket sent last before it closed.

## The warm-up

The measured warm-up is the least `W` for which half of the capacity since `W` had been saved at every moment. These are [simulated](#the-guarantee), with the earlier fast router, and count from the start of the attack:

| mesh | measured `W` |
|---|---|
| `needle`, with the fast router off | at most 23 s, over 38 attacks |
| `needle` | 40 s under `scapegoat`, and at most 125 s. An attack that leaves the fast router a trickle was borne for 100 s, which is now 60 |
| drawn `lone` meshes | 45 s at the median, and at most 149 s |
