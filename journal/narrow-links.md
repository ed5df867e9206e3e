# Narrow links and throttles

This is the first design. [link-width.md](link-width.md) and [elimination.md](elimination.md) say what came of its open ends.

**Problem.** The stream has to fill a lone narrow path, add up several, and not be held by relays that deliver a trickle.
All figures are simulated, one run each.

**A window for each link, at the origin.** Relays report how long each packet queued. A link has no limit until a queue
stands. Windows for each lane were rejected on paper: a lane lives under a second on `corvane`, so it would always be in slow
start, and lanes that share a bottleneck would not know.

| mesh | result |
|---|---|
| `needle` without sleepers, sinkholes | 93% of 200 Mbit/s |
| a chain with one link of 1, 4, 50 Mbit/s | 78%, 81%, 89% |
| four disjoint paths of 100 Mbit/s | 370 Mbit/s |

At first a 4 Mbit/s chain gave 4%. The origin began with 1 MB under way and forgot each packet 150 ms after its deadline, so
every acknowledgement came too late to count. It now begins with 128 KB and remembers lost packets for 3 s.

**Throttles on `needle`.** 400 relays of 4 Mbit/s each, and messages a second after 15 s (the path takes 24,400):

| version | rate |
|---|---|
| limits for each link only | 1,800 |
| + a narrow link marks the relay behind it; a narrow link costs up to 10 round trips | 2,000 to 25,000, by luck |
| + up to 60 round trips | 20,000 to 24,000 |
| + limits forgotten after 5 s, which helps when throttles move | 10,000 to 12,000 |
| + but after 60 s while the stream is starved | 17,000 to 24,500 |

With a cost of 10, the honest path lost: its relays are the givers of every packet that a throttle holds up, and collected
more suspicion than one narrow link cost.

**Throttles on `corvane`.** One scout gets through a throttle, so most "proven" relays were throttles and p99 was 130 to 400 ms.
Sending scouts in pairs gave 51 to 121. Later versions range from 57 to 151, against a target of about 110.

**Where every link is narrow or lossy, I did not find a good design.** A link that has not been loaded looks wider than one that
has, so lanes keep moving and flood each new link. Rate, or median wait in ms where the rate was whole:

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

So the even filling cost a third of the rate on lossy links under attack, and I kept it for the narrow ones. One such lossy
link carries about 8,000 a second, so the promise holds either way.

The slack failed because a link's idle round trip includes the time to send a packet, which made the cap 400 ms. Two things seem
worth building next: relays that report a link's measured *rate*, so that the origin can pace and needs no queue to find a
limit; and QUIC with BBR as the default link ([tcp-or-quic.md](tcp-or-quic.md)), which takes most of the loss away.

**Long links that still flap every few seconds** are hard for another reason. With delays six times longer (round trip 174 ms)
20,000 a second are held at a p99 of 570 to 820 ms. With links of 8 to 125 ms the rate falls to 12,000 to 17,000.
