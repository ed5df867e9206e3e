# Bad luck is not evidence

**In short.** The sender was punishing honest relays for outages of their links, and so kept off the best routes. It now
weighs indirect evidence by how rare outages are. That took the simulated p99 under the main attack from 53 to 44 ms.
Each leniency also let some attack in, and needed an answer of its own.

A *lane* is a route that the stream depends on. A *strike* is a loss that is held against a relay, and adds to its
*price*, in milliseconds, when routes are planned. It is *circumstantial* if the relay was only near the loss, and not
the last to sign for the packet. A *novice* has not carried a lane lately, and a *veteran* has.
[The glossary](glossary.md) has the workloads and attacks.

**Since then.** [More copies](more-copies.md) did more against turncoats and sleepers than any of these rules.

**Problem.** [The first work on blame](blame.md) concluded that "leniency is dear and harshness is cheap". That was half
right. With every link flapping, each honest relay on a lane is next to an outage every other second, and was struck for
it.

**How I knew.** I printed each lane with the price of every relay and link on it, and beside it the fastest route
through relays that were known to deliver. Relays that had never been corrupt carried penalties of 15 to 40 ms, on a
round trip of 35. Then I listed each loss that was laid at an honest relay's door. Of some 200 in nine seconds, 145 were
packets that had arrived, and whose reports had died on the way back.

Figures are simulated p99 in ms, as in [watched-links.md](watched-links.md).

**What changed.**

- If a packet arrived and its reports did not, nobody is blamed, provided that an outage or an excuse explains the
  silence.
- One outage is one piece of news, however many packets it makes late. Before, the second packet was held against the
  relays at both ends of the link.
- A packet that waits for a link to be dialled counts against nobody. Only a neighbour's refusal does.
- Circumstantial strikes are weighed by how rare outages are. On a calm mesh they count in full, so a dropper of 1 in
  2,000 that pleads dead links is still avoided.

Together these took `corvane` from 53 to 44, and a mesh with links of 1 to 60 ms from 275 to 89.

**Each leniency let an attack in, and each answer cost the honest something.**

| attack | what it had gained | answer | its p99 | `corvane` |
|---|---|---|---|---|
| `tamper`, `forge` | Their victims hang up, which looks like an outage. | Strike novices whose link fails under a lane. | 102 to 66, 71 to 61 | under 1 ms worse |
| `smear` | It calls dead links up, and honest neighbours narrow and full. | Believe a link's reported width only as far as the sender's own timing bears it out. | 139 to 124 | not told from noise |
| | | Strike a relay that goes round a link which it calls up. | 124 to 71, later 83 to 101 | 2 ms worse |

Overlooking a relay's first strikes on a flapping mesh won those milliseconds back. On eight seeds, `corvane` had 48.2
with none overlooked, 46.0 with 0.3 of a strike, 44.4 with 0.6, and 44.8 with 1.0. Against single kinds of attack, 0.3
and 0.7 could not be told apart.

**Turncoats and sleepers.** A turncoat carries the few packets that try it out (*scouts*), and swallows a lane's load. A
sleeper behaves for its first packets. So only a real lane can show either up. I had planned to send scouts in trains of
16, to look like a lane. A cheaper way was to let the third of the three lanes be that train: it takes novices as
readily as veterans. The other two charge for a novice, by the square of the share of novices that lately failed.

That price used to follow all failures of lanes, outages included, and was 9 ms a relay on a mesh with hardly any traps.
With 400 turncoats p99 went from 822 to between 58 and 250, by seed and version, and with 400 sleepers from 465 to 114.
Tripling the price made it worse (129 against 76). The first seconds, before there are veterans, are as bad as ever.

**`volley` has no defence of its own.** In this attack all corrupt relays drop the same packet, which they recognise by
the hash that its copies share. Encrypting each copy separately would hide that hash, but accomplices could as well drop
by the clock. A volley dropper is struck like any other.

**Wrong guesses.** I took a gap of 4 ms between two builds for noise, and then for the work of extra scouts. It was the
new strike for going round a link that is called up, which fell on relays beside the fastest routes. Runs differ by 2 to
3 ms from one harmless change to the next, so it takes eight seeds to see such things.
