# Bulk on hosts that stall

**In short.** The [pacer](paced-bulk.md) took waits for a core for a queue of its own, and left bulk 1 Mbit/s of an empty line. It now allows for jitter, and gets 24 to 26 of the 26 that are offered.
It also pauses after a line has narrowed. A link that becomes longer still halves a wide line, for all streams.

Simulated figures are for three relays and three seeds. Real ones are from the outside check of several streams, on three cores of a host whose load average was 130 to 330.

## The cause

Pauses of whole nodes did not show it: bulk caught up between them. A random wait before each of a node's turns did. There were two faults.

- **The least wait was luck.** The window is the best rate of 4 rounds times the least wait of up to 48, and 10 ms. Where waits vary by more than that, it shrinks to its minimum and stays there.
- **A burst of acknowledgements ended with a window of 16 KiB,** since each held it to twice what was then still under way.

| Mbit/s, of 26 offered | Modelled links, waits of 20 ms | 100 ms | The transports, 20 ms | 100 ms |
|---|---|---|---|---|
| A live stream | | | 26 | 26 |
| Before | | | 10-12 | 1.5-1.8 |
| The bursts alone | 4-5 | 0.5-0.8 | | |
| Eight times the jitter alone | | | 15-25 | 9-25 |
| The bursts, and four times the jitter | 25-26 | 2-4 | | |
| The bursts, and eight times | 21-26 | 15-24 | 26 | 16-24 |
| **The bursts, and the measure below** | | | 26 | 24-26 |

In that table the jitter is the median, over 15 rounds, of what a round's wait exceeds the last three by, beyond what its own bytes explain. A median of nine differences between neighbours had swung between 0 and 60 ms.

**That fed itself on real processes,** which no simulation had shown. While the router cuts its rate on a full line, each round is slower than the last. That passed for jitter, and commands had a p99 of 94, 112, 225 and 323 ms
on a line of 100 Mbit/s, against 86 to 94 before. So there is no allowance while pings show a queue on either end's line. They then had 65 to 102.

The new test then failed: the median is often zero, and a stall passed for stuck parts. The last row below was built, with each fall measured as a rise is.

| The allowance | Bulk with waits of 50 ms and a round trip of 36, Mbit/s | Commands' p99 in ms on a lone path under `drip` and `throttle`, two seeds each |
|---|---|---|
| None | | 118-150 |
| 8 times the median rise | 5-19, six seeds | 134-283 |
| 4 times its upper quartile | 22-26, nine seeds | 328-453 |
| **4 times that, or the median fall if it is less** | 21-26, nine seeds, without the rule for full lines | 84-226 |

So relays can still fake some jitter. With 1% of loss, bulk has 8.9 to 9.3 Mbit/s of 20, where it had 9.5 to 10.3.

## A line that narrows

After a fall from 20 to 5 Mbit/s, the recall gives up the parts' places, but their connections still send them. The next parts then stuck behind those, and the old rate let the window overflow the line again.

| After a recall | Commands' p99 in ms, simulated | On real processes |
|---|---|---|
| As before | 453-737 | 116, 384, 566, 578 |
| A pause of 0.5 s | 289-614 | |
| And half the rate | 291-520 | 511, 680, 729 |
| **And no rate** | 344-623 | 186, 310, 366 |

The simulator preferred half, and real processes did not: their trace shows the second overflow. A pause of 0.8 s or an earlier recall gained nothing. There is one pause in 10 s at most.
What is left is the window that the transports already hold, 180 ms of the narrowed line, and their repair of its losses.

## The outside check

Each row ran once to its verdict, before with its meshes on a busy disk and now in memory. Commands alone had a p99 of 126 to 138 ms, which widens the margin: the round trip is 36.

| Lines, Mbit/s | Before | Now |
|---|---|---|
| 100, four rows | One broke, with 75 to 77% of bulk's rate | All hold: 75 to 79 ms, and 80 to 124% |
| 20 that fall to 5, four rows | One broke, with 566 and 578 ms | All hold: 151 to 323 ms, and 85 to 96% |
| 20, four rows | Not run | All held with the median for jitter: 79 to 116 ms, and 94 to 122% |

## What stands in the way: a link that becomes longer

On real lines of 100 Mbit/s bulk got 35 to 61, where the simulator gives it 84. The check adds its delays to a running mesh, and a link never forgets its shortest round trip. So every ping showed a queue of 18 ms.
The gauge cuts the rate for seconds, finds that this cures nothing, and takes the wait as standing. Near the peak it unlearns that, and begins again. **With the nodes restarted after the delays, the same build got 80 and 82.**

A provider's new route would do the same, and by reading to `main` too. A shortest round trip that ages would mend it. That was not tried, since it changes what the router does in every mesh. [A later mend](bugs/longer-links-pass-for-a-queue.md) acts only on such a wait.

## Further streams under attack

A first receipt after a rest had taken 0.44 s, and [a tunnel](tunnels.md#figures) had missed its p99 under an earlier router. Neither is the rest's doing, in the simulator. These are waits until saved, in ms, at 15 messages a second:

| | `main` | A further stream | One the other way |
|---|---|---|---|
| `corvane`, p99, three seeds | 46-50 | 50-111 | 49-101 |
| The same, the longest in the second after 14 s of rest | 42-47 | 41-120 | 46-54 |
| 60 flapping relays with 40 sinkholes, the longest in 15 s, six seeds | 52-514 | 97-575 | 124-462 |
| The same, the longest after such a rest, nine seeds | 32-49 | 40-125 | 46-75 |

The half second comes to `main` on the same seed, with no rest, so it is the router's. A further stream's tail is longer under `corvane`. The guess is that its receipt needs a packet of the other site's router, where `main`'s rides on every acknowledgement.
A select and execute is two such exchanges, so its p99 of 170 ms is in doubt still.

## Links

A chain that reorders packets had once given 19 to 40% of its path, on two overloaded cores. On three cores it gives 83, 88 and 88%, so that was the host.
Lines of 0.25 Mbit/s gave 32 to 37% in five runs, 200 ms of jitter 35 to 42% in five, and a link of 20 kbit/s 38 to 40% in three. An idle stream took 0.6 GB a day.
