# Repeats, and pieces of one length

**The slowest messages waited for a resend that came a round trip late, and whose bytes failed the next blocks.** Now a data shard in trouble leaves again by itself,
and a block's pieces have one length, which makes its parity shorter. No format changes. The router has three constants more, where it was meant to have fewer. Times are in ms.

## The problem

Each shard of 150 s of real `field` was followed through all relays by its stamps. In seconds 72 to 150 the mesh's own part of the wait had a median of 58 and a p99 of 92.
7.7% of the shards were lost or over 19 late, and 4.4% were lost. In the slowest 1%, two in five waited for a resend, and most others for a slow detour or the sender's line.

- The router acted only once a block would fail with a chance of 0.2. A hint had often come after 15 to 45, and the resend left at 75 to 85, with the last timer.
- It then sent all that was unacknowledged, with new parity: up to 500 KB for one missing shard of 60. The line is three quarters full without that.
  The queue made the next shards late and cut their parity. On long links there were 34 resends a second.
- Batches made pieces of 22 to 105 KB in one block, and parity is as long as the longest.

## The design

A *repeat* is the same shard again, on the lane with the least risk. The far end already took such copies from scouts. It is sent if it takes 0.004 off the block's chance of falling short,
or 0.04 on a full line. That is so cheap that hints which are not believed count too. A shard is repeated twice at most, and the old resend remains for blocks that are hopeless even so.
Blocks of plain copies get none. So false hints can add twice the data at most, and only while there is room for a code.

A piece is cut at 1.1 times the block's usual one, and a small rest waits for the next shard.

## On real processes

In turn on 32 quiet cores, without link-time optimisation. Each row is one pair of runs, and none broke a promise.

| Median / p99 / p99.9 | Seed | Seconds | Before | After |
|---|---|---|---|---|
| `field` | 86301 | 75 | 73 / 141 / 187 | 73 / 106 / 138 |
| `field` | 86302 | 75 | 74 / 136 / 197 | 69 / 102 / 146 |
| `field --stretch 2.2 --loss 0.002` | 86303 | 50 | 136 / 471 / 558 | 137 / 378 / 538 |

Those had the stamps on, and the later build also had the cap on pauses that is described below. Resends on `field` fell from 8 and 11 a second to 0.2 and 0.4, for about 100 repeats and 3% more CPU.
These are of the code that was kept, 7250bd7e, against 3521e45e:

| Median / p99 / p99.9 | Seed | Seconds | Before | After |
|---|---|---|---|---|
| `field` | 86311 | 140 | 65 / 136 / 259 | 64 / 91 / 120 |
| Long links | 86312 | 55 | 118 / 328 / 460 | 122 / 246 / 315 |
| `bait` | 86313 | 50 | 70 / 181 / 242 | 72 / 164 / 190 |

In the first of those six runs the host took 50 s of CPU, and in no other over 1.1, so that pair flatters the change. CPU rose by 1 to 5%.
**None is as long as its target asks,** `bait` misses its 150, and `turncoat` and `nursery` were not played on real processes.

## What each change gains

Simulated with `--machines host32`, for 35 to 45 s without the first 10. Cells are the p99 of single runs, **which differ by a third by chance**, so only the means say anything.
*Slow* is the share of data that waits nearly twice its median. The rows from the fourth on each add to the third.

| | `field`, two seeds | Long links, three | `bait` | Geometric mean | Slow, % | Resends a second |
|---|---|---|---|---|---|---|
| Before | 74, 72 | 252, 332, 258 | 129 | 157 | 1.32 | 12.5 |
| **Repeats** | 72, 70 | 217, 268, 265 | 151 | 151 | 1.02 | 1.8 |
| And detours that mind old news | 76, 71 | 250, 268, 217 | 129 | 147 | 0.95 | 2.0 |
| **Pieces of one length** | 71, 71 | 170, 234, 207 | 126 | 132 | 0.59 | 1.2 |
| Two spare lanes, probed in each round trip | 79, 70 | 202, 256, 232 | 93 | 136 | 0.51 | 1.3 |
| Those, and moves four times as dear | 73, 68 | 184, 279, 216 | 152 | 142 | 0.45 | 1.5 |
| Three, and old news dearer | 76, 69 | 215, 354, 220 | 97 | 143 | 0.91 | 1.5 |
| Detours that keep off the other lanes | 72, 71 | 214, 265, 255 | 139 | 147 | 0.82 | 1.2 |
| Bytes three times as dear | 79, 87 | 166, 299, 201 | 196 | 154 | 0.97 | 1.8 |
| A repeat as soon as a shard is overdue at all | 78, 81 | 241, 230, 339 | 121 | 156 | 0.79 | 2.5 |

The bold ones are kept. There a repeat took the cheapest lane, and the soundest was not measured by itself. With modelled links, repeats alone took long links from 118 to 106.
The simulator has about 4 shards in 100 in trouble on `field` and real processes have 8, so it understates both the tail and the gain.
[The patch](patches/router-options.patch) has all rows as variables, the stamps, and the script that reads them.

## Not in a vast mesh

With repeats, `the_router_gets_crowded_machines_back_from_a_fallback_mode` failed: 69 of 2,200 messages were still unsaved at its end. On crowded machines [sending more has always made it worse](thousand-machines.md), and repeats
have not been played there. So a vast mesh gets none, and the test passes again, unchanged. **But it holds by its draw.** Of its simulator's seeds 1 to 8 it passes three with repeats (5, 6, 7), and three without (1, 6, 7).
So this does not show that repeats do harm there. It shows that the way back from a fallback mode on crowded machines is unreliable, as it was before.

## Wrong guesses

- **That shards had to keep further apart.** The worst blocks lose three shards on one link of the receiver, where detours meet. But a higher price on sharing, or a tree of detours for each lane,
  leads onto links with old news. On long links 7.7 and 8.1% of the shards were then in trouble, against about 5.5 (modelled links).
- **That fresher detours would be a large gain.** The first run had a third fewer losses, and the next ones none.
- **That twice the probes would help.** 5.3% of the shards were in trouble, against 4.9.

## Leads

- **Spare lanes that are probed** about halved the slow share in two rows of three, and may be the cure for `bait`. They were not played on real processes.
- **A link remembers an outage as a pause,** and waits 1.5 times as long before it takes a detour, for 128 replies. On real processes 4% of all hops had a pause of over 50, and such links lose shards without a hint.
  Fading it in a second left 0.2% (simulated). Neither that nor a cap showed a clear gain in the p99, and the fallback modes share those links, so it is left as it is.

## What stands in the way

- **The median.** The mesh's part is 58 to 64, where the best round trip is about 35. A shard takes 32 to 35 there, of which 23 are its links, since a block waits for its third or fourth path. That leaves no room for a p99 of 73.
- **Long links fill the line.** The router takes it for 100 MB/s, and data, parity, repeats and scouts are 93. One shard in seven is in trouble, half of the blocks have 4 in 6, and a sixth only 2 in 3.
  A hint from the last link comes no sooner than an answer would, so each such failure costs a round trip of 100.
- **Fresh convictions.** The p99 of each 10 s still rises from 80 to 100 in the first minute, while they gather. That link was not tested apart.

## Drawn meshes

Of 16 draws of `plenty` and `tight` (modelled links, one run each), six missed their target before. Nine were played again with repeats and the fresher detours. The p99s:

| Draw | Target | Before | After |
|---|---|---|---|
| `plenty` 8, 10, 12 | 118, 153, 40 | 125, 101, 28 | 94, 82, 28 |
| `tight` 4, 5 | 1,658, 130 | 468, 132 | 385, 113 |
| `plenty` 3, 6 | 586, 24 | 717, 45 | 760, 38 |
| `tight` 9, 12 | 272, 1,728 | 320, 16,900 | 514, 19,100 |

The last four were traced, and repeats do not bear on them, since nearly all their blocks are plain or copies. In `plenty` 3 a burst goes over narrow links that nothing has measured.
**The other three share a cause: packets are given up while they still wait in the sender's own line,** and their resends lengthen that queue. In `tight` 12 the first link takes 0.4 s at the median,
and 51 resends a second leave beside 120 new packets. A packet's time should start when it has left, which the router is not told. That was not built.
