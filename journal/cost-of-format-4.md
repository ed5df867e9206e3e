# What the ring and format 4 cost

**Summary.** Medians, CPU and the top rate are about as before. **The tail is worse:** two of three runs of `calm` had a p99 that was 20 to 38 ms higher, and the cause is not known.

5d7c667 and 0d780fb ran in turn on a machine of 32 cores, with seeds 63101 to 63103. No run had a violation. Both data folders and both anchors shared one disk.
The host was contended during the first seed: its cores waited 115 s in all under the old commit and 163 s under the new. For the second that was 12 and 32 s, and for the third 1 s each.

    bench/audit --seed 63101 'calm --seconds 10' 'corvane --seconds 20' 'field --seconds 20' 'ceiling --seconds 8'

| | median, ms: before | after | p99, ms: before | after | cores: before | after |
|---|---|---|---|---|---|---|
| `calm` | 36 / 37 / 38 | 37 / 43 / 36 | 41 / 43 / 44 | 43 / **63** / **82** | 6.9 / 5.8 / 5.8 | 5.9 / 6.1 / 5.7 |
| `corvane` | 48 / 49 / 49 | 59 / 50 / 48 | 59 / 59 / 61 | **112** / 61 / 66 | 9.5 / 9.5 / 9.2 | 9.9 / 9.4 / 9.3 |
| `field` | 93 / 132 / 93 | 129 / 109 / 106 | 574 / 381 / 341 | 484 / 524 / 388 | 12.1 / 10.3 / 10.0 | 12.9 / 11.0 / 12.2 |

`ceiling` saved 230,000 / 319,000 / 302,000 messages a second before, and 242,000 / 325,000 / 289,000 after.

The changes were measured only together. There are three suspects for the tail:

| suspect | how to tell |
|---|---|
| Twice the bytes, and three flushes for each commit, on one disk | put the anchors on another |
| The lab's undo log copies the ring's old bytes, so that a power cut can bring them back | give the lab's anchor a plain folder |
| The ring grows on demand, and a growing file is slower to sync | write its first blocks in advance |
