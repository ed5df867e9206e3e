# Soundings: stale news cost more than the attack

**In short.** Under the main attack the sender's best route was 5 ms slower than the best that existed, and its second
and third were 8 ms slower. It knew the fast links, but its news of them was seconds old, so it did not dare use them.
Empty packets now check the fastest ways about 85 times a second. The simulated p99 fell from 44 to 39 ms, for no
payload bandwidth. [The benchmarks](earlier-benchmarks.md) have the real figures.

Figures are simulated, with [cheap signatures](README.md#how-to-read-the-figures), as geometric means over the seeds.
Waits and round trips are in ms. A *lane* is a route that the stream depends on, and a *scout* is a spare copy of a packet that tries another.

## The problem, and how I knew

`corvane`, the main attack, had had a p99 of 44 ms for a long time, against a best *honest* round trip of 30. That looked near
the limit. But the honest round trip is the wrong yardstick, since most corrupt relays forward nearly everything. So I
worked out the three best separate routes from the workload's own files, with a quarter of the links down at random.

| round trip in ms, medians of three seeds | first | second | third |
|---|---|---|---|
| any relay that loses at most 1 packet in 2,000 | 26 to 27 | 28 to 29 | 29 to 31 |
| honest relays only | 27 to 31 | 31 to 34 | 33 to 37 |
| the *lanes* that the sender really used | 31 to 34 | 35 to 37 | 38 to 41 |

**Two wrong guesses.** I took it for ignorance of the links' delays, and handed the sender all of them. The median went from
35.6 to 35.9. Then I took it for too much suspicion of relays, and cut those penalties to a third. That gave 34.8.

So I had the planner find its best route under one constraint after another, at every plan of one run:

| all links | without excluded relays | only proven relays | not links just seen down | at the links' full prices | and the relays' |
|---|---|---|---|---|---|
| 26.9 | 27.9 | 27.9 | 29.2 | **33.4** | 33.5 |

A link's price is mostly the risk that it is down. On the best routes, the last news of a link was 2 to 18 s old, and often
bad. Links are down for about a second, so most had long been back. Nothing went to look. Lanes keep to what they have just heard
of, scouts try what has *not* been tried, and the news of [watched links](watched-links.md) comes back only with a packet.

## The options

Four seeds of 20 s. The first row is the old code.

| | p50 | p99 | p99.9 | crossings |
|---|---|---|---|---|
| no soundings | 35.5 | 44.3 | 54 | 19.1 |
| four times the scouts (three seeds of 30 s, against 35.6, 43.7 and 62) | 35.9 | 42.4 | 49 | 21.8 |
| soundings over proven relays only | 34.7 | 40.8 | 52 | 19.1 |
| over any relay | 33.0 | 39.6 | 51 | 19.0 |
| **and over links never measured, as if they were fast** | 33.6 | 39.0 | 42 | 19.0 |

A *sounding* takes the route that would be best if all stale bad news were over. It is an ordinary packet with no data, so relays
needed no change. It costs signatures: a sixth more frames, and a control share of 3.8% against 3.5%. A calm mesh sends none.

My first version kept far from whatever it had just visited. It wandered onto routes of 45 ms, and the median did not move.
Three times as many of those made things worse. What helps is to go over the same few hundred links again and again.

| p99, two seeds each | before | after | | before | after |
|---|---|---|---|---|---|
| `hunter` | 61 | 43 | `sleepers` | 51 | 46 |
| `corvane`, all `blackhole` | 45 | 42 | `uneven` | 51 | 42 |
| all `collude` | 47 | 42 | `long` | 193 | 155 |
| all `throttle` | 49 | 48 | `wide-area` | 363 | 271 |
| `turncoat` | 54 | 50 | `thin` | 236 | 227 |

**What it gives away.** An empty packet now proves a relay fit for a lane, and a relay can tell it from a real one. That is
nothing new: it could tell a scout from a lane before, which is what `turncoat` does. A relay is still fully trusted only once it has carried a lane.

## Real processes, and half as many

Up to here a sounding left every 6 ms. That version (937a4a1) ran alternately with the one before it (c45377b) on a quiet 32-core machine:
`corvane` for 24 s under the audit, seeds 15001 to 15003, with thin link-time optimisation.

| | p50 | p99 | cores |
|---|---|---|---|
| before | 40.5 / 43.5 / 41.8 | 49.5 / 52.1 / 54.2 | 9.8 / 9.3 / 9.3 |
| a sounding every 6 ms | 40.1 / 40.1 / 41.4 | 47.6 / 47.6 / 49.0 | 10.9 / 10.1 / 10.6 |

The gain was real, but I had reckoned on 0.4 cores and it took a whole one, against a limit of 10 in all. So I looked for the fewest soundings that would do, on six simulated seeds.
The third and fourth columns keep the 11 ms and save elsewhere too.

| p99 | every 6 ms | **every 11 ms** | and half the scouts | and no detours for soundings | every 17 ms, half the scouts |
|---|---|---|---|---|---|
| `corvane` | 42.8 | **42.7** | 43.0 | 45.3 | 44.2 |
| `hunter` | 47.1 | **46.5** | 49.3 | 51.2 | 49.9 |

## What was tried on top, and left out

Mostly six new seeds, with 0.4 ms of waiting for a core at each of a node's turns. Without any of these changes the p99 there is 42.8.

| | p99 | why not |
|---|---|---|
| Receipts also go back along the last three soundings | 43.0; on four other seeds, 1.3 less | a tenth more frames for a millisecond at best |
| Penalties for relays cut to a quarter while three lanes cover a loss | 41.1 | `hunter` went from 50 to 53, and `volley` from 72 to 97 |
| The same for the first lane only, or the last | within 0.5 of the rest | no gain |
| Lanes may share relays more freely; plans three times as often | 43.1; 42.0 | no clear gain |
| No watched links at all | 0 and 1.8 more, in two trials | it would have removed two modules. **Half as many** cost nothing, and that was kept |

## When all lanes fail at once

With soundings under way, some route usually gets through even when a whole region has fallen. Yet the next plan would lead to the
next dead relay, since nearly all beliefs were out of date. I had [twice failed](more-copies.md) to fix that by pricing relays. Now a
route that has just worked from end to end simply becomes a lane during the *alarm* that follows a resend (`survivors.rs`).

| longest wait, on sets of 12 or 16 seeds | without | up to two such routes | up to four, as kept | a burst of soundings instead |
|---|---|---|---|---|
| `onset` | 168, 173 | 140, 153 | 153 (second set) | 153 (first set) |
| `landslides` | 176, 240, 158 | 141, 207, 143 | 173, 158 (second and third) | 172 (first set) |

The gain is about an eighth, and one set shows none. Bursts of soundings added nothing to it. At first it took `patchy`, where bandwidth is short,
from 140 to 209. So it is now off where there is no slack, and narrow routes do not count (154 against 146).

## Are all the rules for copies still needed?

The rule for the number of copies has several special cases, and I hoped that soundings had made some of them idle. I took them out one at a time.

| special case | measured by | with it | without it |
|---|---|---|---|
| five copies for single commands | `trickle`, longest wait, six seeds | 51 | 78 |
| six when the far end falls silent | `onset`, p99, eight seeds | 92 | 109 |
| three after an unexplained resend | the same | 92 | 112, and 154 without both |
| one more for every two misses | `volley`, p99, four seeds | 81 | 91 |

All stay. On `landslides` and `hunter` the second and the fourth made no difference beyond the noise, or a slightly bad one.
