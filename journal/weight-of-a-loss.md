# What a loss weighs

**In short.** The rule that moves lossy links to QUIC fired on real machines where TCP was coping well, and halved the
rate there. It counted losses without asking what they cost TCP. Now each loss is weighed by the link's round trip and
segment size. The price is that one short line with light loss stays on TCP when it should not.

**Problem.** Links [move to QUIC](lossy-links.md) at a steady rate of loss. On three busy machines that had cut the main
workload, `corvane`, from 40,156 messages a second to 17,940, and the advice was `--links tcp`. A default should not be
much worse than that.

All runs are single ones of 14 to 24 s, on one set of shared virtual machines: three for 600 relays or a chain of three,
and one for each endpoint.

## What was really happening

I had written that busy machines drop packets in their own queues. With no loss set, the kernel's counters said
otherwise. The queues dropped nothing, and on the relays' machines 85 to 100% of the retransmissions were needless, as
the far end's reports of duplicates (DSACK) showed. What the reader saw was a little **reordering**, even on loopback.
And the collapse needs no shortage of cores: `--links quic` saved 26,226 a second with a quarter of them idle. These
machines' tunnels cost by the packet, TCP's segments there have 60,000 bytes, and QUIC's datagrams 1,200.

So the rule was wrong in kind. It asked how often a link loses, and not what that costs TCP.

## Options

| option | outcome |
|---|---|
| never move while the host is short of CPU | Not built. It would not have fired here, and it would deny the rescue to a lossy mesh on one busy machine. |
| move, and come back if it did not help | Not built. Both ends must agree, and under attack a link's load changes too fast to compare before and after. |
| larger datagrams where the path allows | Not built. It needs discovery of the path's MTU, and does nothing at 1,500 bytes. |
| **weigh each loss by its path** | Chosen. The kernel already knows the round trip and the size of a segment. |

By Mathis' formula, TCP needs `window² / 1.5` segments between losses to keep a window. A link has a credit of losses,
and moves when that runs out. A loss used to cost one. It now costs from a sixth to a whole, and the less, the fewer
clean segments TCP needs on that path. On Ethernet with a round trip of 4 ms or more nothing has changed, and so nothing
in the reference workloads.

## Three corrections

Real loss of 0.1%, an MTU of 1,500 and a round trip of 1 to 2 ms fill these machines' tunnels. `corvane` starts with a
backlog there, so a rate above 40,000 means that it was catching up.

| rule | saved a second | p99, s |
|---|---|---|
| `--links tcp` | 45,858 / 47,414 / 45,172 | 2.4 / 1.8 / 2.6 |
| weighed for a window that carries 50 MB/s | 28,995 | 13.3 |
| for 30 MB/s, about what QUIC reached | 42,924 / 28,348 | 2.9 / 11.0 |
| and least where the queue outlasts the round trip; the least is 1/16 | 44,780 / 45,038 | 1.2 / 2.2 |
| **the least is 1/6** | 45,350 / 39,117 | 2.1 / 2.0 |

The rule for 30 MB/s failed because a connection that is born in a queue never sees the true round trip: `ss` showed
least round trips of 3 to 11 ms, on a path of 1. But the smoothed ones were over twice the least on nearly all, which
gave the next rule: a loss weighs least where the queue outlasts the round trip.

With a least weight of 1/16, a link that did need QUIC no longer got it. A short chain at 1% stayed on TCP and saved
8,562 a second, because losses within 20 ms count as one and so looked like 0.45%. Hence the last row.

## Result

Saved a second, and p99 in ms, at 40,000 a second unless it says otherwise.

| mesh | MTU, round trip, loss | before | now | `--links tcp` |
|---|---|---|---|---|
| `corvane`, relays on 4 cores a machine | 60,000, 2 ms, 0.1% | 39,647; 764 and 39,746; 509 | 40,008; 158 | 40,065; 90 |
| chain | 1,500, 10 ms, 0.1% | | 39,863; 132 | 3,798 of 10,000 |
| chain | 1,500, 2 ms, 1% | 40,002; 38 | 40,007; 71 | 6,150 of 10,000 |
| chain | 1,500, 2 ms, 0.1% | 40,006; 69 | **30,302** | |

**The last row is the price.** A lone, short line with light loss now stays on TCP, which carries three quarters of the
stream there. From one link it looks like the full machines above. `--links quic` restores it.

The collapse with no loss set did not recur on this set of machines, with either rule, even with the relays on two cores
each. Links did begin to move under the old one.
