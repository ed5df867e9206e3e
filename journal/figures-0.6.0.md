# The figures of 0.6.0

**Summary.** `nursery` and `bait` cost a fifth to a tenth of what they did at c8e918b0. Plain `field`, the cores and the top rate are as they were, and `corvane` is a little worse. Most targets are missed.
**All of that is of a run's first 30 s.** Over 30 minutes [the waits grow to seconds](last-check-0.6.0.md#the-soak), and more than at c8e918b0.

This is d976b022 on real processes, by `bench/audit`, on a quiet virtual machine of 32 cores and without link-time optimisation. The first 10 s are left out. No run broke a promise, and none was played twice.
c8e918b0 had [the rig whose lines overlap](patches/overlapping-lines-for-c8e918b0.patch), as d976b022 has. A star marks a run from which the host took over 10 s of CPU time.

## In turn with earlier commits

Cells are the median and the p99 in ms, seed by seed.

| Workload, seeds | Earlier | Its cores | d976b022 | Its cores |
|---|---|---|---|---|
| **c8e918b0**, 30 s, 64401 to 64403: `field` | 62 / 75, 59 / 105\*, 62 / 74 | 11.2-12.4 | 60 / 75, 58 / 72, 59 / 71 | 11.1-12.2 |
| `nursery` | 245 / 995, 218 / 995, 274 / 975 | 11.9-12.7 | 68 / 95, 65 / 92, 67 / 98 | 13.6-14.3 |
| `bait` | 331 / 673\*, 285 / 839, 250 / 847 | 12.1-12.3 | 68 / 132\*, 69 / 164, 70 / 146 | 12.8-12.9 |
| `turncoat` | 72 / 176, 72 / 168, 72 / 171 | 13.7-14.0 | 66 / 164\*, 66 / 152, 65 / 149 | 13.5-13.8 |
| 20 s, 64421 to 64423: `corvane` | 46 / 55, 47 / 55, 46 / 53 | 10.3-11.2 | 49 / 58, 47 / 57, 46 / **105** | 10.9-12.4 |
| `ceiling`, 6 s: thousands a second | 351\*, 432, 390 | | 459, 404, 414 | |
| **7a9f007**, 30 s, 64411 to 64413: `corvane` | 50 / 70, 50 / 67, 50 / 83 | 9.9-10.8 | 49 / 59, 47 / 59, 50 / 61 | 11.3-12.2 |

On `field` each byte crosses 12.4 to 12.8 links, and under the three attacks 14.1 to 16.3. The p99.9 there is 124 to 132 ms, against 118 to 156. The one slow run of `corvane` was not traced.

## Alone

| `field --attack`, seeds 64411 to 64413 | Seconds | p99, ms | p99.9, ms | Target, by the worst seed |
|---|---|---|---|---|
| `leak` | 30 | 112, 90, 117 | 117-168 | 120: met, as for `nursery` |
| `blackout` | 30 | 153, 125, 164 | 176-224 | 400: met |
| `drip` | 30 | 195, 153, 173 | 193-285 | 150: missed, as for `bait` and `turncoat` |
| `nursery+ghost` | 30 | 499, 653, 687 | 603-865 | 250: missed |
| `warp` | 20 | 121, 218\*, 149 | 178-303 | 120: missed |
| `scapegoat` | 20 | 119, 140, 116 | 161-191 | Missed |
| `garble` | 20 | 141, 127, 117 | 133-176 | Missed |
| `jam` | 20 | 137, 147, 118 | 129-201 | Missed |
| `volley` | 20 | 201, 152, 171 | 185-248 | 150: missed |

| Single runs of 20 s, on seeds 64421 to 64423 | Result | Target |
|---|---|---|
| `field --attack flood` | p99 98 ms, on 23.6 cores | 120: met, but c8e918b0 too had 94 on this machine |
| The jump | p99 97 ms | 114: met |
| `field --attack mutiny` | p99 701 ms | 400: missed |
| `nursery+ghost --stolen` | 37,099 a second, p99 2,374 ms | 1,000, at the full rate: missed |
| `--stretch 2.2 --loss 0.002` | p99 514 ms | 150: missed. Four runs of earlier builds had 263 to 628, and 0.4.0 had 274, so **this has probably become worse** |
| `--stretch 0.2` | p99 33 ms | 22: missed |
| `corvane --rate 4000` | 6.0 cores | 3: missed; 0.4.0 had 5.2 |
| `failover` | Longest wait 391 ms | 350: missed |
| `needle` | 93% of the path, from 4.6 s on | |

These single runs on seed 64031 had a build without the last mends of the router, the evidence and `scree read`. Only the tunnels' were on a host that took no time away.

| | Result | Target |
|---|---|---|
| `bench/tunnel c104` | 1,000 of 1,000; median 116 ms, p99 187 | 166: missed |
| `bench/tunnel bytes` | 128 MB/s | 50: met |
| `bench/streams full`, 14 s | `main`'s p99 182 ms against 77, with 4,003 results a second and 127 Mbit/s of bulk | 15 more: missed |
| `bench/streams idle`, 14 s | p99 84 ms, and 15.2 cores against 13.0 | 0.3 more: missed |
| `bench/recovery field-receiver field-sender` | The first new message after 1.4 and 3.5 s | 1 s: missed |
| `bench/kafka` | Not measured, since Java's client could not be fetched | |

[A hundred machines](hundred-machines.md#with-the-finished-router) and [bad links](bad-links.md) have their own records.

## What stands in the way

- **The wait on `field`** is 59 ms where the hardware needs 36. [The stages](where-the-time-goes.md) show no single cause: lines, relays, longer paths and the endpoints take 3 to 8 ms each.
- **The cores.** Relays take some 8 of the 12, and [their profile is flat](cheaper-planning.md).
- **The top rate** is that of the sender's mesh thread, which was 90 to 93% busy in both commits.
- **The attacks that miss** do so in single seconds, when a report of a loss takes 120 to 180 ms and [the line has no room for more parity](runs-and-shadows.md#what-stands-in-the-way). With long links, traces show the code falling to no parity behind each backlog.
- **The long attack** is the largest gap, and the first thing to work on. The router was tuned on runs that are too short to meet it.
