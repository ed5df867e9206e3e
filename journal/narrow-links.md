# Narrow links and throttles

**In short.** A link is *narrow* if it cannot carry the whole stream. This is the first design for such links: the
sender limits what is under way on a link, its *window*, once a queue stands there. It filled a lone narrow path and
added up several, but did poorly where all links are narrow or lossy.

A *lane* is a route that the stream depends on, and a *scout* a spare copy that tries another. A *throttle* is a corrupt
relay that lures traffic and delivers a trickle. In `needle` one honest path runs among corrupt shortcuts, and `corvane`
is the main attack ([glossary](glossary.md#tests-and-workloads)).

**Since then.** The windows remain, but relays now [measure each link's width](link-width.md). Throttles are answered by
[a search](elimination.md), and lossy links by [QUIC](lossy-links.md).

**Problem.** The stream has to fill a lone narrow path, add up several, and not be held by relays that deliver a
trickle. All figures are simulated, one run each.

**A window for each link, kept by the sender.** Relays report how long each packet queued. A link has no limit until a
queue stands. Windows for each lane were rejected on paper: a lane lives under a second on `corvane`, so it would always
be in slow start, and lanes that share a bottleneck would not know.

| mesh | result |
|---|---|
| `needle` without sleepers, sinkholes | 93% of 200 Mbit/s |
| a chain with one link of 1, 4, 50 Mbit/s | 78%, 81%, 89% |
| four disjoint paths of 100 Mbit/s | 370 Mbit/s |

At first a 4 Mbit/s chain gave 4%. The sender began with 1 MB under way and forgot each packet 150 ms after its
deadline, so every acknowledgement came too late to count. It now begins with 128 KB and remembers lost packets for 3 s.

**Throttles on `needle`.** 400 relays deliver 4 Mbit/s each. The table has the messages saved a second after 15 s, where
the honest path could take 24,400. Each row adds to the one before. A link's *cost* is what it adds to a route's length
in planning.

| version | rate |
|---|---|
| limits for each link only | 1,800 |
| + a narrow link marks the relay behind it; a narrow link costs up to 10 round trips | 2,000 to 25,000, by luck |
| + up to 60 round trips | 20,000 to 24,000 |
| + limits forgotten after 5 s, which helps when throttles move | 10,000 to 12,000 |
| + but after 60 s while the stream is starved | 17,000 to 24,500 |

With a cost of 10, the honest path lost: its relays hand over every packet that a throttle holds up, and collected more
suspicion than one narrow link cost.

**Throttles on `corvane`.** One scout gets through a throttle, so most relays that seemed good were throttles and p99
was 130 to 400 ms. Sending scouts in pairs gave 51 to 121. Later versions range from 57 to 151, against a target of
about 110.

**Where every link is narrow or lossy, I did not find a good design.** A link that has not been loaded looks wider than
one that has, so lanes keep moving and flood each new link. A cell has the messages saved a second, or the median wait
in ms where all were saved:

| attempt | `corvane`, 150 Mbit/s links | `corvane`, 0.1% loss | `calm`, 100 Mbit/s links | four paths, 25,000/s |
|---|---|---|---|---|
| first lane with room | 417 | 34,000/s | | 66 |
| resends get copies too | 296 | 28,500/s | | |
| unloaded links start from the usual limit (dropped) | 7,300/s | 27,700/s | | |
| working lanes are kept | 355 | 29,000/s | 201 | 66 |
| lanes filled evenly, packets of 1/24 window | 270 | 17,400/s | 105 | 50 |
| slack that grows with false alarms (dropped) | 2,294 | 14,400/s | 916 | |
| the same, capped (dropped) | 345 | 18,000/s | 129 | |
| as landed: filled evenly, packets of 1/8 window | 313 to 324 | about 19,000/s | about 150 | |

So the even filling cost a third of the rate on lossy links under attack, and I kept it for the narrow ones. One such
lossy link carries about 8,000 a second, so the promise holds either way.

The *slack*, which was extra time before a packet counted as late, failed because a link's idle round trip includes the
time to send a packet, which made the cap 400 ms. Two things seemed worth building next: relays that report a link's
measured *rate*, so that the origin can pace and needs no queue to find a limit; and QUIC with BBR as the default link
([tcp-or-quic.md](tcp-or-quic.md)), which takes most of the loss away.

**Long links that still flap every few seconds** are hard for another reason. With delays six times longer (round trip
174 ms) 20,000 a second are held at a p99 of 570 to 820 ms. With links of 8 to 125 ms the rate falls to 12,000 to
17,000.
