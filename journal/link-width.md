# Measuring a link's width with one packet

**In short.** The sender used to find a link's capacity, its *width*, only by overloading it. Now the relay that hands a
packet over times it against a ping, so that one packet measures a link. That ended a collapse on long links, and
together with two other changes it cut the waits on meshes of unequal links severalfold. The second half is about paths
below 1 Mbit/s, which needed more.

A *lane* is a route that the stream depends on, and a *scout* a spare copy that tries another. A link's *window* is how
much the sender lets be under way on it. [The glossary](glossary.md#tests-and-workloads) describes the
workloads.

**Since then.** The bound at the very end was [replaced](narrowing.md), and new lanes [start slowly](slow-start.md).

**Problem.** In [the first design](narrow-links.md), the sender learnt that a link was narrow only by burying it in
packets. And it took any long wait for narrowness: on `corvane`, which has no narrow link, switching the windows off
improved p99 from 70 to 54 ms. With links of 12 to 30 ms the windows were cut 500 times in 30 s, and the stream fell to
27,000 a second and never recovered.

**Options.**

| | why not, or what came of it |
|---|---|
| Replace the windows by pacing alone | On paper only. A rate needs a controller to find the queue, and the windows already held a lone path at 93%. |
| Measure at the origin, from the spacing of reports | Reports bunch on their way back. It is kept as a cap on what relays claim. |
| The relay that hands a packet over times it against a ping | Built. The difference is the time on the wire, so one scout measures a link. |

The width does three jobs. It is part of a link's price, since each relay waits for a whole packet. It paces each lane,
at 1.25 times the estimate so that one which is too low can rise. And a queue cuts a window only if the width, or a
refusal, explains it.

**What I had not seen:** a long link is a narrow one. A relay holds a packet for a round trip on each side, so 4 MiB of
buffer pass 50 MB/s at 42 ms. The origin dumped megabytes on such a link, was refused, and took the refusals for an
attack. Counting the buffer as a width is what ended the collapse.

**Detours of detours.** A packet's map has ways round each link of its route. Over long links most losses were detours
that met an outage of their own. Giving them ways round took p99 from 1,270 to 880 ms there, and from 123 to 104 where
links last a second. On `corvane` it gained nothing and added 0.2% of control bytes, so it is on only while lanes lose
more than 15%.

**Result**, in ms, simulated with [cheap signatures](README.md#how-to-read-the-figures), 30 s, seeds 31 / 32. The gains
include those of [watching](watched-links.md) and [blame](bad-luck.md).

| `bench/unlike` | honest round trip, ms | p50 at f31f4ad | now | p99 at f31f4ad | now |
|---|---|---|---|---|---|
| `uneven` | 19 | 63 | 36 | 381 / 298 | 116 / 83 |
| `restless` | 29 | 46 | 43 | 157 / 195 | 87 / 113 |
| `patchy` | 26 | 420 | 57 | 1188 / 1385 | 210 / 179 |
| `thin` | 29 | 398 | 148 | 1048 / 1377 | 290 / 275 |
| `wide-area` | 175 | 7397 | 436 | 11477 / 8212 | 1542 / 1356 |
| `landslides` | 25 | 43 | 37 | 146 / 207 | 395 / 129 |

`landslides` is no better in the tail: when a whole layer of relays falls, all that was known of it is void.

**Not solved.** On `thin` the eight honest links of an endpoint carry about three copies and no more, so copies give way
and each outage is felt. On `wide-area` a lane is hit by an outage two fifths of the time, and the tail is two resends.
Smaller packets for the first, and more than three copies for the second, were [tried later](more-copies.md).

## Paths below 1 Mbit/s

`test_a_narrow_mesh_is_behind_and_a_choked_one_a_trickle` failed in a fresh clone. It narrows two honest routes to 0.2
Mbit/s under a backlog of 6 MB. Played again for 30 s, 5 of 17 trials never showed `trickle`, the finding with which
`scree status` says that hardly anything gets through. The simulator then showed a collapse, so the fault was not only
the test's. The table has the Mbit/s saved over two routes in 125 s, on three seeds with links that are narrow from the
start and three with links that narrow in second 5:

| each link | before | longest gap | with no scouts into a jam | longest gap |
|---|---|---|---|---|
| 0.2 | 0.07-0.20 | 38 s | 0.12-0.28 | 31 s |
| 0.3 | 0.01-0.29 | 58 s | 0.45-0.49 | 12 s |
| 0.5 | 0.18-0.80 | 69 s | 0.83-0.87 | 5 s |
| 1 | 1.54-1.71 | 5 s | 1.68-1.71 | 1 s |

My first guess was that a full packet, which takes 5 s there, always had its connection given up. Doubling that patience
with each such close gained nothing that I could see by itself. The sender's own figures for its links showed the cause:
250 scouts a second, sent without regard to room, queued on the sender's own links until all of them expired. None is
now sent into a link with 300 ms of queue. Both changes stay. With both, one path that drops to 0.2 Mbit/s carries 87%
of that, where it carried 4%. Simulated runs of `calm`, `corvane`, `lone` and `needle` still delivered every message at
the very same time.

**The test still failed.** What was offered before the link was known to be narrow stays in the lab's queue, even once
its connection is closed. After a fast spell that was up to 3 MB, and the first trickle then came after 36 to 56 s, of
the 60 that the test allows. Nothing of 64 KiB messages was saved in that minute, with or without the first change. The
test is left as it was.

It failed 4 times in 24. So a link that is not passing packets just now is offered only what would fill one round trip,
and at least one packet. There were three tries at working out how much that is:

| that is reckoned from | failures in 24 | p99 on `bursts`, ms (49 before) |
|---|---|---|
| the idle round trip, at 100 MB/s | 5 | 82 |
| the same at 500 MB/s, and one packet after a connection was given up | 4 | 50 |
| the least round trip ever seen, at 500 MB/s; only a prompt answer lifts the bound | 0, and the slowest took 36 s | 49 |

With the second, the sender still wrote 3 to 7 MB in the first second. Queues had probably inflated the idle round trip,
and a late answer lifted the bound.

**This helps only where links are short.** At 7 ms the bound is 3.5 MB, so a distant link that narrows that far can
still be blocked for a minute. That bound has since been [replaced](narrowing.md).
