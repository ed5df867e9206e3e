# Passing on half a shard

**Summary.** A relay sends the first half of a long shard on while the second is still on the line. On `field` the median falls by about 2 ms in the simulator and 1 to 11 in real runs on a crowded machine, for about 0.3 cores.
**No gain in the p99 is proved.** About half of the gain is the rig's, which delays a packet whole on both lines of a link.

## The problem

A shard of 80 KB takes 0.64 ms on each line of 1 Gbit/s, and every relay waited for all of it. A prototype had a frame of the mesh for the front. It was unsafe: the offer did not say which bytes it left out,
so a corrupt relay could plant a false front, and have an honest link closed for an altered body.

| Option | Outcome |
|---|---|
| The offer names a hash of the front | It needs an answer for a front that the reader has dropped, and every attack and checker has to learn two frames |
| **The transport compares** | Kept. A connection has one front at a time. The writer leaves out only bytes that it has compared with the verified frame, so both machines see the frames that they saw before. The mesh only says where a front should go |
| Cut every shard, or into more parts | Not tried. Each further packet costs a hop some 250 µs. A shard is cut only if it takes two packets anyway, which on `field` is three in four |

A front is unverified, so it is bounded by what is signed: one for each header, along its graph, and no longer than its payload. Without the last rule a probe could have been blown up to 60 KB.
In the rigs a corrupt relay passes fronts on only while it has harmed no packet since the last.

## Measurements

Median / p99 in ms, for seeds 1, 2 and 3 of `field --seconds 10`. Both builds still had quiet first packets, which made the one without cut-through a little cheaper.

| | Whole shards | Cut-through |
|---|---|---|
| `scree-sim --machines host32 --whole` | 54.0 / 73, 55.5 / 73, 56.2 / 64 | 53.7 / 66, 53.0 / 78, 54.0 / 65 |
| its cores | 9.1, 9.6, 8.7 | 9.4, 9.9, 9.1 |
| Real, in turn, on 16 cores of a crowded machine | 71 / 93, 76 / 96, 81 / 199 | 71 / 102, 70 / 89, **375 / 1,480** |
| Seeds 1 and 3 again | 79 / 163, 77 / 124 | 76 / 107, 66 / 93 |
| A simulated chain of 20 relays without jitter, median | 122.8 | 109.5 |
| The same with 1 ms of jitter | 132.5 | 132.0 |

The run at 375 ms coincided with a build on the same machine, and did not recur. In the chain with jitter the router happened to halve its packets in the run with whole shards (1,286 against 710), which buys the same time for twice the hand-overs.
In a real run 4,300 fronts came each second, 4,070 were completed by the next hop, and 25 were taken back. A run in which every other relay spoke version 4 had no violation.

It does nothing for shards under 60 KB, so a router that sends smaller ones loses both its cost and its gain.

On a quiet 32-core machine, 84639e18 took turns with itself without fronts (`takes_front` false), without link-time optimisation. These are the median / p99 / cores of `field --seconds 20` on seeds 52301 to 52303.

| Whole shards | 64.2 / 82 / 12.8 | 68.9 / 105 / 13.1 | 65.5 / 82 / 12.6 |
|---|---|---|---|
| **Cut-through** | 64.9 / 79 / 13.9 | 63.6 / 89 / 12.6 | 62.9 / 75 / 14.1 |

The p99 was lower in all three pairs, though within the spread, for about 0.7 cores. The wait comes before the cores, so it stays.
