# Knowing the next lane before it is needed

**In short.** Under the main attack, the slowest messages were those whose route had just moved onto a link that was
already down. Now each packet's map asks its relays to ping the links that the sender may need next, and to report on
them. With [a rework of blame](bad-luck.md), that took the simulated p99 from 70 to 44 ms, where a sender that knew
everything had 43.

**Since then.** Relays now watch two links each and not four, since [soundings](soundings.md) bring much of the same news.

A *lane* is a route that the stream depends on, and a *scout* a spare copy that tries another. A relay is *proven* if it
delivered what it was last given. Blame is *circumstantial* if it falls on a relay that was only near a loss.
[The glossary](glossary.md) has the other terms.

**Problem.** On `corvane` the best honest round trip is 31 ms, and the simulated wait was 42 ms at the median and 55 to
99 at the 99th percentile. I did not know whether the gap was ignorance of delays, of outages, or the way that blame was
shared.

**How I found out.** Before designing anything I let the sender see the truth about the mesh, in a copy of the simulator
with [cheap signatures](README.md#how-to-read-the-figures), and turned the parts of that oracle on one at a time. All
figures in this entry are waits in ms from that simulator, with 150 µs of wait for a core at each turn, 20 s, and are
geometric means over three seeds unless it says otherwise. The oracle was never in the product.

| the sender is told | p50 | p99 | p99.9 |
|---|---|---|---|
| nothing | 42.5 | 70 | 92 |
| every link's delay | 43.5 | 64 | 96 |
| which links between proven relays are up, every 200 ms | 41.7 | 52 | 58 |
| nothing, and all circumstantial blame is off, as are the [limits for narrow links](narrow-links.md) | 39.7 | 52 | 69 |
| which are up, and that blame is off | 36.0 | 43 | 49 |
| all of it, and distrust of a relay weighs a tenth as much | 35.5 | 43 | 45 |

I had expected delays to matter most. They hardly matter. The tail came from lanes that moved onto a link which was
already down, and the median from [blame](bad-luck.md). The last row is the floor for any routing that I could build.

**Options.**

| | p50 | p99 | p99.9 |
|---|---|---|---|
| *Patrols*: half of the scouts go round the proven relays, and nothing is watched | 40.6 | 81 | 117 |
| *Watching*: a map asks each relay to ping its four best links onward for a second, and to report them. With patrols | 39.2 | 55 | 88 |
| Eight links, and more patrols | 40.1 | 56 | 73 |
| Watching alone | 37.5 | 51 | 91 |
| The same after the rework of blame (four seeds) | 36.7 | 44 | 52 |

A ping costs two small frames and no signature, where a scout's hop costs three signature operations and several frames.
Patrols took scouts away from trying new relays, and lost every time. They were never committed.

*Challengers* (8e8e460, removed in 9831188) sent half of the scouts over the route that would beat a lane if all its
unknowns turned out well. On five seeds p99 was 46.7 with them and 46.9 without. The lanes were within about 3 ms of the
best known route already.

**A scout no longer replaces the third copy.** It used to, to save bandwidth. But behind a lost packet everything waits,
so a lane that lacks every fifth packet protects little. One scout in eight, on top of three whole lanes, gave a p99 of
43.8 and a p99.9 of 49, against 46.5 and 65 (four seeds), for 20.0 link crossings against 19.2.

**Single commands**, a few a second, came out at a p99 of 52.6 against 44 under load, since an idle stream sends a
twentieth of the packets and knows less. Five copies while the stream is that light gave 48.6 (six seeds of 60 s), for
42 crossings against 27. It is still not quite as fast.

**What it cost.** On a calm mesh watching took two cores for nothing, which the simulator could not show. It is now off
until links are seen to fail.
