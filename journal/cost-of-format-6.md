# What the fixes of format 6 cost

No cost shows on the main job beyond the spread between runs. Each run saved the full rate, and the independent audit found no violation.
The fixes were timed together. [Parity](local-parity.md) and [the comparison of repeats](comparing-repeats.md) have figures of their own.

Each pair is c8e918b0 and then the fixes, in turn on an otherwise idle virtual machine of 32 cores.

## `field`, six seeds

Against 2db2f0ad, built without LTO:

    bench/audit --seed SEED 'field --seconds 20'

| seed | median, ms | p99, ms | p99.9, ms | cores |
|---|---|---|---|---|
| 51103 | 62.9, 64.2 | 74.6, **101** | 80.8, 147 | 12.5, 12.1 |
| 51104 | 64.9, 64.9 | 78.4, 77.7 | 89.3, 85.8 | 12.8, 12.4 |
| 51105 | 63.6, 64.2 | 76.9, 79.2 | 81.6, 86.7 | 13.2, 12.6 |
| 51106 | 66.2, 66.8 | 82.5, 87.6 | 103, 103 | 13.2, 13.0 |
| 51107 | 62.9, 63.6 | 76.9, 74.6 | 124, 79.2 | 13.2, 12.9 |
| 51108 | 64.9, 68.2 | 86.7, 79.2 | 111, 83.3 | 12.5, 14.7 |

The middle p99 is 77.7 ms before and 79.2 after. The median is no lower in any pair, and under 1 ms higher in four.

## Three workloads, three seeds

Against 35b9deac, with LTO, on a host that was noisier:

    bench/audit --seed SEED 'corvane --seconds 20' 'failover --seconds 20' 'field --seconds 20'

| p99, ms | 51101 | 51102 | 51103 |
|---|---|---|---|
| `corvane` | 55.8, 50.0 | 68.2, **114** | 59.3, 54.7 |
| `failover` | 101, 109 | 309, 294 | 109, **163** |
| `field` | 73.9, 74.6 | **266**, 137 | 74.6, **163** |

Both builds were slow on seed 51102, and took up to a third more cores. **`field` on seed 51103 was worse after the fixes in both sets,** where c8e918b0 had 74.6 ms
twice. That was not traced. Parity reads each file of 64 MiB and syncs another when it closes, so a run with `parity = false` is the first thing to try.
[A trace of the commits](endpoint-stages.md#parity-and-the-tail) has since found no such stall.

## What a start costs

An endpoint [asks its neighbours](asking-at-each-start.md) before it admits the other end. That takes about 0.1 s if all answer, 3 s beside a silent one, and up to 20 s
beside one that lies. None of the workloads above lies so.
