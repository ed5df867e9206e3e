# Bad luck is not evidence

**Problem.** [blame.md](blame.md) ends with "leniency is dear and harshness is cheap". That was half right. With every link
flapping, each honest relay on a lane is next to an outage every other second, and was struck for it.

**How I knew.** I printed each lane with the price of every relay and link on it, and beside it the fastest route of proven relays.
Relays that had never been corrupt carried penalties of 15 to 40 ms, on a round trip of 35. Then I listed each loss that was laid at
an honest relay's door. Of some 200 in nine seconds, 145 were packets that had arrived, and whose reports had died on the way back.

Figures are simulated p99 in ms, as in [watched-links.md](watched-links.md).

**What changed.**

- A packet that arrived, with an outage or an excuse to explain the silence, blames nobody.
- One outage is one piece of news, however many packets it makes late. Before, the second packet cost both ends their standing.
- A link that is being dialled is no hindrance. Only a neighbour's refusal is.
- Circumstantial strikes are weighed by how rare outages are. On a calm mesh they count in full, so a dropper of 1 in 2,000 that pleads
  dead links is still avoided.

Together: `corvane` from 53 to 44, and links of 1 to 60 ms from 275 to 89.

**Each leniency let an attack in, and each answer cost the honest something.**

| attack | what it had gained | answer | its p99 | `corvane` |
|---|---|---|---|---|
| `tamper`, `forge` | Their victims hang up, which looks like an outage. | Strike novices whose link fails under a lane. | 102 to 66, 71 to 61 | under 1 ms worse |
| `smear` | It calls dead links up, and honest neighbours narrow and full. | Cap widths by the origin's own clock. | 139 to 124 | not told from noise |
| | | Strike a relay that goes round a link which it calls up. | 124 to 71, later 83 to 101 | 2 ms worse |

Overlooking a relay's first strikes on a flapping mesh won that back. On eight seeds: 48.2 with none overlooked, 46.0 with 0.3,
44.4 with 0.6, and 44.8 with 1.0. Against single kinds 0.3 and 0.7 could not be told apart.

**Turncoats and sleepers.** I had planned scouts in trains of 16, to look like a lane. A cheaper way was to let the third lane be
that train: it ignores novelty, and the other two price it by the square of the share of novices that lately failed. The price used
to follow all lane failures, flaps included, and was 9 ms a relay on a mesh with hardly any traps. With 400 turncoats p99 went from 822
to between 58 and 250, by seed and version, and with 400 sleepers from 465 to 114. Tripling the price made it worse (129 against 76).
The first seconds, before there are veterans, are as bad as ever.

**`volley` has no defence of its own.** Sealing each copy separately would hide the shared hash, but accomplices could as well drop
by the clock. A volley dropper is struck like any other.

**Wrong guesses.** I took a gap of 4 ms between two builds for noise, and then for the work of extra scouts. It was the strike for
false news, falling on relays by the fastest routes. Runs differ by 2 to 3 ms from one harmless change to the next, so it takes eight seeds
to see such things.
