# More than three copies

**In short.** Attacks harsher than the main one often stopped all three copies of a packet. Sending more copies helped
far more than finer rules of blame had. So the sender may send up to six, where many fail and there is bandwidth for
them. The entry also covers attacks that begin suddenly, and long links.

**Since then.** [Soundings](soundings.md) lowered all these waits, and that entry tests again whether each rule here is needed.

Each copy takes its own route, a *lane*. A *miss* is a packet of which no copy came through in time. *Crossings* count
how often a byte crossed a link for each byte delivered. `corvane` is the main attack, and
[the glossary](glossary.md#tests-and-workloads) describes the other workloads.

**Problem.** `corvane` had a simulated p99 of 46 ms. But relays that behave only under light load (`turncoat`) gave 163,
relays that behave only at first (`sleepers`) 116, and long links (`wide-area`) 1,050. I had been answering each with a
finer rule of blame, and each rule cost the honest relays something ([bad-luck.md](bad-luck.md)).

**How I knew.** I counted the copies that had not arrived when they fell overdue: 7% on `corvane`, and 28 to 37% in
those three. Three copies at 30% all miss one packet in 40, and each miss holds up everything behind it. The cap of
three came from the reference workload's budget of 21 crossings, and had quietly become the rule for all meshes.

Figures are simulated p99 in ms with [cheap signatures](README.md#how-to-read-the-figures), 20 s, as geometric means
over two to five seeds from 41 on. Single seeds differ by a third.

| a fixed number of copies | 3 | 4 | 5 |
|---|---|---|---|
| `turncoat` | 163 | 75 | 52 |
| `sleepers` | 116 | 69 | 55 |
| `restless` | 79 | 57 | 53 |
| `uneven` | 84 | 69 | 55 |
| `hunter` | 60 | 48 | 46 |
| `wide-area` | 1,051 | 870 | 1,280 |
| `patchy`, where bandwidth is short | 200 | 412 | 314 |

So more copies beat any rule of blame that I had found, unless they take bandwidth that is not there. Each costs 6 or 7
crossings.

**The choice.** Up to six, in `threat.rs`, by two measures.

- *Chance:* enough copies that all of them fail less than once in 1,000, going by the share of copies that never arrive.
  On `corvane` that stays three.
- *Outcome:* one more copy for every two recent misses, since lanes do not fail independently.

Neither counts lateness. A busy machine makes all copies late, and more of them would make it busier. Beyond three,
copies also stop while lanes are narrow or the sender is short of CPU. My first version stopped them for 2 s after any
such moment, and the misses then all fell into those pauses. Later, each burst of resends counted as a lack of CPU,
which held the copies at three just when they were failing (`sleepers`, first 8 s: 83 against 64). I had not thought of
an uplink that all the sender's links share; real machines showed that ([many-machines.md](many-machines.md)).

## When all lanes fail at once

A loss was counted 150 ms after the packet fell overdue, so a calm mesh went on sending one copy for that long into an
attack. Now a resend that is still unexplained after a round trip raises an *alarm*, which brings three copies, and
silence from the far end brings six. At first any resend brought three. On a simulated busy machine, with 1.5 ms of wait
for a core at each turn, that took `calm` from 6.8 crossings to 9.5. Ending the alarm when the late copy comes in gave
6.9.

In `onset` the whole attack starts at once, in `landslides` most of one layer of relays fails at once, and in
`lone-moving` the only honest path moves.

| | before | after |
|---|---|---|
| `onset`: longest wait, eight seeds | 178 | 109 |
| `landslides`: p99, 41 s, five seeds | 225 | 172 |
| `lone-moving`: p99. A search now begins with a flood as wide as the last search needed | 706 | 300 |

**A wrong guess, twice.** After a landslide the lanes would leave a route that had just delivered, for relays that were
known to be good only from before it. So I put a price on every relay that had not delivered since the alarm. On four
seeds it seemed to help. On eight it gave 119 against 106, and a second form of it 214 against 172. It was never
committed.

## Long links

Copies alone did nothing for `wide-area`, because a relay keeps each packet for a round trip, so that its buffer limits
the rate of a long link. Unlimited buffers gave 519, and with five copies 374. Buffers now grow with the mesh's link
round trip, from 25 ms on and at most threefold. A cap of two gave 576. The cost is that relays which make their own
links slow could raise an honest relay's bound from 6 to 18 MiB, until [a later review](security-review.md#the-larger-buffer).

## Smaller things that came of reading the slowest packets

- **A link is priced for the outage that it may have,** by half a round trip times the share of links that are down. On
  eight seeds of `corvane`, 30 s: p99 46.6 without, 44.7 at 0.4 of that price, **44.0** at it, 45.2 at twice and 49.8 at
  four times. Crossings fell from 20.0 to 19.3.
- **Two copies each beat three for some.** On `thin`, whose links are all narrower than the stream, a sixth of the
  packets went alone while most had three. Second copies now come before third ones: p50 from 123 to 86. The tail did
  not move, nor did it with packets half the size, which cost twice the frames.
- **`volley`.** Here all corrupt relays drop the same few packets. A relay that is new on a lane and loses a packet
  which then has to be resent now counts as having failed its trial, which makes the sender warier of all newcomers: 84
  to 65. Counting every loss during an alarm took `landslides` from 172 to 253, as all lanes then crowded onto the same
  long-serving relays, which were dead.
- **`smear`** passes off a link's delay as narrowness, and copies are skipped on such lanes. A step in the price of
  narrowness gave 75 to 110 by seed and version, from 106. That is no clear gain. Telling delay from width by the
  origin's clock alone would need packets of two sizes on each link.
