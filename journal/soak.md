# Thirty minutes under attack

**In short.** Does anything grow or slow down with the age of a stream? In thirty minutes under the main attack, memory,
disk and descriptors levelled off, and only the list of exclusions grew. This first run could not answer for waits,
because other work shared its cores. It was repeated on cores of its own, which
[earlier-checks.md](earlier-checks.md#thirty-minutes-with-retention-on) reports.

**Since then.** The list of exclusions is [kept in volumes on disk](exclusion-archive.md).

It ran 2eb8438, with the lab of 3576f05, through 1,800 s of `corvane`. All 72,000,000 messages were saved and output
once, in order. The sampled 28,680 receipts and the evidence of all 1,725 exclusions verified. **Memory, disk and
descriptors levelled off. Waits did not stay flat.** The 32 cores were shared with other work throughout, with the mesh
at `nice -5`.

Memory and exclusions are as at the end of each row. The rest is the largest of its 30 samples, but for the mean load
and the waits, which are the median and the worst of the figures for each 10 s.

| minutes | sender, MiB | receiver, MiB | largest relay, MiB | descriptors: sender, receiver, a relay, all | folder, MiB | exclusions | load | p50, ms | p99, ms | worst p99, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| 0-5 | 554 | 147 | 20.1 | 163, 64, 56, 22,504 | 3,240 | 258 | 107 | 468 | 1,418 | 62,783 |
| 5-10 | 564 | 149 | 19.4 | 161, 64, 55, 21,431 | 3,240 | 548 | 72 | 54 | 209 | 1,493 |
| 10-15 | 567 | 151 | 20.1 | 164, 64, 54, 21,692 | 3,245 | 823 | 100 | 143 | 509 | 3,711 |
| 15-20 | 559 | 151 | 19.0 | 161, 64, 53, 21,283 | 3,240 | 1,137 | 64 | 65 | 186 | 1,192 |
| 20-25 | 561 | 151 | 18.8 | 161, 64, 54, 21,177 | 3,238 | 1,469 | 54 | 50 | 146 | 825 |
| 25-30 | 555 | 151 | 20.9 | 162, 64, 53, 21,262 | 3,234 | 1,725 | 69 | 61 | 202 | 484 |

What was not flat:

- **Waits.** Over the whole run p50 was 67 ms and p99 was 28.8 s. That p99 comes from one backlog, from 115 to 230 s, in
  which the window filled, the sender refused, and the longest wait was 63 s. It cleared by itself. The load was 84 to
  114 then, which is the likely cause but not a proven one. From the sixth minute on we also sampled how long the
  sender's mesh thread stood in the kernel's run queue, and p99 followed that. With the thread queued under 10% of the
  time it was 109 ms before 1,000 s (7 samples) and 111 ms after (35), so there is no sign of ageing.

  | the thread was queued | under 10% | 10-30% | 30-50% | over 50% |
  |---|---|---|---|---|
  | samples of 10 s | 42 | 49 | 18 | 28 |
  | median p99, ms | 110 | 185 | 428 | 486 |

- **The sender's memory stays at its high-water mark.** It rose from 317 to 559 MiB in that backlog, and kept between
  552 and 569 MiB afterwards. A slow leak could hide in the room that the backlog left free.
- **The list of exclusions** grew by about one a second, to 2.2 MB in each of two copies. The length of an exclusion
  doubles with each offence, but an adversary who moves among 600 relays had not yet been slowed by that. It is never
  pruned: at this pace, 210 MB of disk a day. Since e81b6cc its evidence is no longer held in memory or rewritten, which
  this run did not cover. A run of 40 s at 43c4c04 did: the evidence of its 36 exclusions verified, and with no backlog
  the sender stayed at 103 MiB.
