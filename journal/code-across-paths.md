# A code across paths

**In short.** Each block leaves as up to eight Reed-Solomon shards, and one price chooses the code. With links that [start on QUIC](tcp-or-quic.md), the p99 on `field` fell from about 400 ms to 117 with real
processes, for 12 crossings instead of 14. **The target of 63 is missed, the mesh takes more cores, and the router has 153 constants for 143.** [The line's gauge](line-gauge.md) has its own entry.

Unless they are called real, figures are simulated, in ms, and **one run of 10 to 16 s on seed 1**, of which the first third is left out. Such a run still feels its start, so
only large differences mean anything. *Model* is the imitation of the transports, without CPU. Commit 745703bf has the switches, as variables that begin with `X_`.

## The problem

A line of 1 Gbit/s fits two copies, and a third of the packets got one. Every lost block holds up a round trip's data, so a 99th percentile bears about one in a thousand.
[An earlier code](copies-or-erasure-code.md) lost to copies because no line was in its way. A prototype with a fixed 2-of-4 gained on one host, and [collapsed on machines](collapse-on-machines.md).

## Choices

| question | chosen | not chosen |
|---|---|---|
| The code | Systematic, for each block | A sliding window. Paths fail for a round trip at a time, so only the share on each path counts, and by my reckoning it gains about 1 ms. Not built |
| A repair | The missing data, as a new block | Further shards of the old one. They save a few bytes, and both ends would have to keep the block |
| What is delivered | What the far end says that it has, in two bitmaps of 64 packets | Counting `k` acknowledgements. The far end could then never drop a shard, and a fault in decoding would leave a hole for good |
| Hand-overs | A fixed rate, so a wider code has longer blocks | More of them where large packets are slow. See below |

## What each change gained

Each row adds to the last. Rows with several changes were not taken apart, for lack of CPU.

| | `field`, `host32`: p99, crossings | `corvane`, model |
|---|---|---|
| before | 368-558, 14 | 36, 13.3 |
| the code, the stake and a laxer gauge, on the old QUIC | 611, 18.5 | 43, 16.4 |
| bitmaps, a stake that follows the misses, idle links priced as if loaded, dearer bytes | 95, 16.6 | 40, 12.3 |
| the new links, and shared custody | 83, 15.0 | |
| a gauge for data, and smaller packets | 74, 11.4 | |

- **The stake alone** took `corvane`'s median from 30 to 37 and its p99 from 38 to 43, because it keeps moving shards to relays that have none. So it now grows with the square of the share of missed shards.
  `turncoat` then had 194, where the prototype without a stake had seconds. With longer links, switching stake and caution off made it worse: 1,347 for 639.
- **Over half of what the router called lost had arrived.** On `corvane` 6 to 9% of the shards bring no acknowledgement in time, and the bitmaps show that 3% are missed on the way there. That is the difference between three copies and 2-of-4.
- **A lighter load gets fewer packets, probes and pings.** With shared custody, that took `corvane --rate 4000` from 8.1 cores to 4.3, and its p99 from 56 to 58.
- **A bound on a block's burst** took `--line 600` from 234 to 113 (model). Seven shards of 128 KB take 13 ms there, which the gauge took for a full line.

## Wrong guesses

- **That risk was priced too low.** With 0.3 and 0.6 RTT for 0.08, and less weight on the stake, `field` had 79 and 156 for 74. Making idle links look slower still gave 76.
- **That smaller packets pay wherever large ones are slow.** The simulator gained 9 ms. But on a real host a large packet is slow because of the CPU, so a busy host could be given up to 17 hand-overs a millisecond for 6.5.
  On 12 cores `field` fell to 30,600 a second. Without that rule, and with less parity when waits are long, it had 39,300. Commit f484cd30 still has it.
- **That a resend may always have twice the room.** In a short backlog the resends then took all that was spare, new data got no parity, and so there were more resends.
- **That shards fail independently.** Two copies then seemed to do on `besieged`, and one seed waited 40 ms beyond the round trip. Further shards now count as half again as risky.
- **That halving the blame only spares the innocent.** It halved the strikes too, and a framer of 1 in 400 was no longer avoided. Only the doubts are halved.

## Figures

Simulated on fresh seeds, 20 s, with the real transports of 756f2420:

| | round trip | median | p99 | p99.9 | crossings | cores |
|---|---|---|---|---|---|---|
| `field`, `host32`, two seeds | 36, 35 | 71, 67 | 94, 99 | 108, 173 | 14.6, 12.9 | 11.6 |
| `corvane`, `host32` | 30 | 49 | 56 | 59 | 12.6 | 10.9 |
| the same at 4,000 a second | 30 | 49 | 61 | 108 | 13.6 | 4.5 |
| `corvane`, `sites` | | 92 | **839** | 883 | 15.3 | 18.9 |

The last needed 11 s to get over its start. Each later second had a p99 of 108 to 137.

Real, by the audit on a quiet 32-thread machine, one run each, without link-time optimisation:

| | f484cd30: median / p99, crossings, cores | 31ec261c, before the gauge's last mend |
|---|---|---|
| `calm` | 37 / 43, 6.0, 6.9 | |
| `corvane` | 50 / 60, 12.2, 14.2 | 50 / 60, 12.9, 13.0 |
| `corvane --rate 4000` | 45 / 57; 6.3 cores | |
| `field` | 70 / 117, 11.9, 18.1 | **263 / 847, 17.5, 19.7** |
| `field --peace` | 50 / 68, 8.3, 9.6 | |
| `field --line 600` | 345 / 1,316, at 35,600 a second | |
| `field` on 12 cores | 5,230 / 6,077, at 30,600 | 370 / 603, at 39,300 |
| `corvane` on 23 machines, over QUIC and TCP | p99 230 to about 400, and 281 | |
| the same, capped at 1 Gbit/s | 466 to 1,136, and 314 | |

## What the tests found

- With the fast router off, among scapegoats, and with a change of membership each second, the guarantee had no answer from 10 s to 77 s on one seed of eight. Its narrow link had just taken strikes in the classes that fit it, and went on
  carrying trials, none of which reached the receiver. The cause is not known. Without the changes no seed of eight failed.
- `or_passes_for_a_narrow_path` saved 29% in one build and 70% in the next, whose only change has no bearing on it. So it passes by luck.
- Resends that never wait for the spacing failed two tests of a lone path: a hoarding gang left 0.5 to 2.7 Mbit/s of 8, and silent neighbours a gap of 37 s. Pacing them whenever the stream is behind mended both, and left 23,000 a second among scapegoats with every key.
  So they are paced only while under a quarter of the stream gets through. **The tests chose that rule,** and eight of them went red and green over the last five builds. Three still fail: the hoarder leaves 3.3 Mbit/s where 4 are asked for,
  links of 32 kbit/s have a gap of 44 s, and one dropper of 1 in 2,000 in a siege is not named for long enough.

## What is left

- **Cores.** Nobody has yet profiled a real run of this router. In the simulator handshakes take 1.4 cores of 10.5 on `busy12`, and data crosses 400 to 700 different links in four seconds.
- **Plans are not reused.** The router was about a seventh of the simulator's own time. Its largest part is the price of links, which the probes' survey works out for all of them at once.
- **The first two seconds** overfill the line, and the share of missed shards takes ten more to settle.
- **`blackout`** had 809 on an earlier build (model). The other aimed attacks but `turncoat` were not run on `field`, and no gang was adapted to the new rules.
- **Drawn meshes** met 23 targets of 32 on seeds 1 to 8, on an earlier build. That is no better than before.
- **Size.** `effort`, the links' drain and the router's own search are the candidates for deletion.
