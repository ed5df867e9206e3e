# Seeing the fleet

**In short.** The sender counts whole paths that its probes have crossed, and each node reports on itself in the roll call that already confirmed changes. [Watching](../docs/watching.md#disjoint-paths) says what they mean.

With 17 of 21 relays dead, the status said "OK: The stream is healthy". Nothing would have been said until the last path went.

## The count of paths

Only the last was built, so the comparison is by reasoning.

| option | verdict |
|---|---|
| the largest flow over relays that answer a roll call | a relay that answers can carry nothing, and a thief answers for the dead |
| the largest flow over links that acknowledgements name | a corrupt relay can name any link, and pieces of paths need not work together |
| the router's own probes alone | they stay near the best path, so a far slower spare would be missed |
| **whole paths, with probes of their own** | each path that counts has a live relay that the others lack |

The largest disjoint set among given paths is hard to find, and a greedy choice can keep a short path that blocks three long ones. So the flow over links that have worked *proposes* a set, and probes prove it.
Four random paths a second, drawn round the set, find new links. All this stops at eight paths, which then take under three probes a second.

The watch drives it once a second, and the router only sends what is asked, within its budget for probes. So narrow links carry no more than before, and rounds just take longer. The simulator has no watch, so its runs do not include these probes.

Real processes, 600 relays at the full rate, the count in each second:

| workload | count |
|---|---|
| `corvane`, 55 s, while 100 relays were re-keyed (seed 70461) | 7, and then always 8 |
| all 400 `blackhole`, 20 s (70463) | 5, and then always 8 |
| all 400 `scapegoat`, 20 s (70463) | 2, 3, 6, 7, and then always 8 |

In a mesh of four relays the warning came 26 s after one was killed.

## Reports

The first design had a gossip of its own, with twelve small roll calls at a time, and a benchmark of its parts took 0.08 to 0.14% of a core. Reusing the one roll call needed a flag and a report, and its cost is set by how seldom it is made.
The price is that the routine view is minutes old, so `scree fleet` makes a call of its own.

| idle mesh, on loopback | one roll call, median relay | between calls | in all |
|---|---|---|---|
| `calm`: 600 relays with 32 links | 91 ms | 0.05% of a core | 0.07% (computed) |
| 58 relays, all linked | 63 ms | 0.04% | 0.25% with a call every 30 s; 0.09% with the gap as it is, and about 0.13% for the busiest |

**Wrong guess:** that checking replies is the cost, so the gap grew only with the names. A neighbour costs about 1 ms, and a name 0.1. The gap now grows with the links too.

A relay dials a link only when it needs it, so an idle one has none up in that sense. "Up" therefore means that the neighbour answers the gossip's call. At first nothing noted a call that went unanswered, and the simulated test passed, since its dead relays had never answered. The test with real processes found it.

There is no warning for silent relays. Under `corvane` two thirds may be, while the stream is well.
