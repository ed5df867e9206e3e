# Planning in a mesh of 200,000 relays

**In short.** Planning routes over the whole mesh cannot work at 200,000 relays. So an endpoint plans within a moving
subset of at most 1,024 nodes, the *valley*, and keeps drawing random ways through the rest to find better ones. The
cost of a packet no longer grows with the mesh. Waits are longer there than at 600 relays.

**Since then.** The price for relays on lanes has given way to [a toll on scouts](long-hunts.md).

A *lane* is a route that the stream depends on, and a *scout* a spare copy that tries another. A relay is *proven* if it
delivered what it was last given. A *flood* is the last resort, a packet that relays pass to many neighbours. All
figures are simulated. [protocol.md](../crates/mesh/README.md#the-fast-router) has its successor, and [scale.md](first-router-at-scale.md)
later results.

## The problem

Every plan ran Dijkstra over the whole mesh and copied a cost for every link, some hundred times a second. At 200,000
relays and 3.1 million links that cannot run at all, and a belief for each link would take most of a gigabyte. Every
start of the sender also flooded the mesh, which makes each relay dial all its neighbours.

## The structure

| option | what speaks for and against it |
|---|---|
| Whole-mesh searches, cut into slices | Simple, and no pause. But the answer is seconds old, and older in a larger mesh. |
| A* from both ends, with a budget | Ranks ways exactly. Where many ways are equally good it spends the budget before the ends meet. |
| A fixed tube round the shortest paths | Only some 500 six-link paths exist. I reckoned that about one is honest and up at a time. |
| Ways drawn at random, each step one hop nearer to an endpoint, and kept if cheap | A way costs its length times the degree, in any topology. **Chosen.** |

These were weighed, not built. Costs and trees became tables that are indexed as before but hold only the valley, so the
routing policy did not change by a line. That gave a strong check: with the flood's new field left out of the encoding,
`corvane` and `needle` at 600 relays delivered every message at the very same time as before the change. With the field
in, packet ids differ, and the same seed gave p99 70 ms in place of 52 on one and 67 in place of 123 on the other. So
single runs say little.

A flood lists the valley's 1,024 names, 4 KB. A Bloom filter would be half that, but is not exact. A hop limit would
need relays to know where they are.

## The waits

The first version held the rate at every size, with p99 at 130, 380 and 310 ms for 2,000, 20,000 and 200,000 relays. A
trace at 20,000 showed why. Of 32 links at each endpoint, the lanes used two or three, and often all three lanes ran
through the same two relays. The cheapest new ways hang off the best route, so the valley had grown round it. And in a
random mesh of that size 82 proven relays have hardly any links among them: a scout proves one route, where at 600
relays it proves dozens.

Below is p99 in ms at 20,000 relays, as the geometric mean of four seeds. To save time these ran at 8,000 messages a
second, with signatures stubbed out and without flooders. Between the two columns, relays began to
[watch spare links](watched-links.md). A scout *rehearses* when it takes the best route that avoids the lanes.

| change | before watches | with them |
|---|---|---|
| none | 491 | 272 |
| a relay on a lane counts as dearer when the valley moves | 343 | 175 |
| that, and scouts rehearse spare routes (with longer detours, in the second column) | 334 | 167 |
| that, and lanes pay four times as much for sharing a relay | 390 | |
| that, and one packet in two is a scout | | 130 |
| the last, with rehearsals. **Chosen** | | 117 |
| the last but one, with detours of 8 links | | 138 |
| the last but one, with a valley of 500 and twice the penalty | | 148 |

I had expected longer detours and a higher price for sharing to matter most. Neither did anything: there was no other
proven route to choose. Knowledge was short, and more scouts bought it. They cost no bandwidth, since at the time a
scout took the place of the third copy.

At 200,000 relays, on two seeds, the chosen set took p99 from 578 to 338 ms, and drawing 1,024 ways a round in place of
256 took it to 216. With every corrupt relay a blackhole the three figures were 1,149, 988 and 665. A round then takes 4
to 5 ms on a busy machine, in every 50, and a packet that falls due meanwhile waits for it.

## A lone path

I had tested this only by whether it was found. Its timing among 3,000 relays showed that a path of 11 relays outside
the valley waited 6 to 9 s, and against relays that carry data and nothing else (censors) until the first flood through
the whole mesh. My reading: blame piles up on the honest relay next to the failures, so ways were drawn from everywhere
but there. While the stream is starved, the valley now caps that blame, prices failures as
[the search for a lone path](elimination.md) does, and draws ways from where packets still get to. The same path took 3
s, against censors and against sinkholes.

It did not help against relays that deliver a trickle, which held the stream at a tenth to a fifth of the load for the
22 s tried. Nor did it end stalls of several seconds where a fifth of the corrupt relays are sleepers that wake one
after another.

## What is left

The flood that makes progress certain has to reach everybody. It starts after 10 s of stall, and cannot tell a hidden
path from a receiver that is switched off.
