# What the ring and format 4 cost

**Summary.** Medians, CPU and the top rate are about as before. On one machine three runs had a much longer tail than 5d7c667. On another, six runs of `calm` had none, so a stall of that disk is likely, and not proved.

5d7c667 and 0d780fb ran in turn on a machine of 32 cores, with seeds 63101 to 63103. No run had a violation. Both data folders and both anchors shared one disk.
The host was contended during the first seed: its cores waited 115 s in all under the old commit and 163 s under the new. For the second that was 12 and 32 s, and for the third 1 s each.

    bench/audit --seed 63101 'calm --seconds 10' 'corvane --seconds 20' 'field --seconds 20' 'ceiling --seconds 8'

| | median, ms: before | after | p99, ms: before | after | cores: before | after |
|---|---|---|---|---|---|---|
| `calm` | 36 / 37 / 38 | 37 / 43 / 36 | 41 / 43 / 44 | 43 / **63** / **82** | 6.9 / 5.8 / 5.8 | 5.9 / 6.1 / 5.7 |
| `corvane` | 48 / 49 / 49 | 59 / 50 / 48 | 59 / 59 / 61 | **112** / 61 / 66 | 9.5 / 9.5 / 9.2 | 9.9 / 9.4 / 9.3 |
| `field` | 93 / 132 / 93 | 129 / 109 / 106 | 574 / 381 / 341 | 484 / 524 / 388 | 12.1 / 10.3 / 10.0 | 12.9 / 11.0 / 12.2 |

`ceiling` saved 230,000 / 319,000 / 302,000 messages a second before, and 242,000 / 325,000 / 289,000 after.

The changes were measured only together.

## Looking for the tail

I suspected the lab's undo log, which copies the ring's old bytes, and the ring's growth. 60f5dc5 has a switch for each. It ran `calm --seconds 12` in turn with 5d7c667 on a
fresh machine, with seeds 63201 to 63203. Both were built without link-time optimisation.

| | median, ms | p99, ms |
|---|---|---|
| 5d7c667, six runs | 35.6-38.9 | 40.9-44.4 |
| the new code, six runs | 37.0-38.9 | 42.2-43.5 |
| without the anchor's undo log, three runs | 36.7-38.2 | 42.2-43.5 |
| with 32 MiB of the ring written in advance, three runs | 37.4-38.9 | 42.6-45.3 |

The tail did not come back, and neither switch gains anything. The sender writes twice the bytes, so it may still suffer more from a disk that is near its limit. Two disks were not tried.
