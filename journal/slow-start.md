# When a new lane starts slowly

**In short.** A route that the sender has not tried may be a trap, so it should get little data at first. But on long,
flapping links a route that starts small never gets up to speed. The rule that served both is to start a new route as
slowly as traps have lately been common. One rule on the way there collapsed the long meshes.

A *lane* is a route that the stream depends on, and its *first credit* is how much may be under way on it before
anything has come back. A *famine* is a time in which less is delivered than is offered. The sender is *strained* while
it is short of CPU. A *novice* is a relay that has not carried a lane lately.
[The glossary](glossary.md#tests-and-workloads) describes the workloads.

**Problem.** On a lone path among throttles, real processes on a busy machine got as little as 51% of its capacity,
against a promise of 50%. The simulator gave 80 to 94%, so I had put the difference down to the machine.

**How I knew.** I made the simulator's nodes wait 1.5 ms for a core at each turn, and the same seeds gave 59 and 70%. I
then counted the bytes sent on the honest path and on all others, in steps of 200 ms. Every few seconds 8 to 12 MB went
onto an untried lane that shared the path's first links. The path's relays filled up and refused, were taken for
throttles, and needed a second or two to be trusted with the full rate again. New lanes started slowly only in a famine,
and a path that delivers 25 MB/s had ended the famine.

Shares of capacity are simulated with that wait, for 30 s, on seeds 11101 / 11103.

| new lanes start slowly | `lone`, throttles | `wide-area`, p99 |
|---|---|---|
| in a famine | 70 / 59% | 0.5 s |
| also behind a backlog of a second, unless the sender is strained | 84 / 75% | |
| the same, unless it has been strained for 200 ms (ac896ff) | 90 / 90% | **5 to 13 s** |
| and only while some lane has lasted eight round trips (a899bd1) | 88 / 82%, later 76 / 78% | 0.4 s |
| **instead, as slowly as traps are common** | 93 / 89% | 0.5 s |

The second row failed because any burst strains the sender for a moment, which lifted the limit just when it was needed.

The third row's rule was on the main branch for a quarter of an hour, since I had not run the long meshes again. Where a
round trip takes 200 ms and links flap, a lane lasts about four round trips. One that starts from 64 KB never gets up to
speed, so the backlog that caused the slow start never went.

**That flaw had been there all along, in the first row's rule.** I wrote `wide-area-backlog` to see: the receiver is cut
off for 6 s. Of 20,000 messages a second, one seed then saved 5,500 for as long as I watched. So the first credit is now
64 KB divided by a power of the share of novices that lately failed a lane. Among relays that fail only under load
(throttles and turncoats) that share is above 0.85, and it falls to 0.3 within seconds of an honest outage. All three
seeds now clear the backlog within 11 s.

The power was two at first. On five new seeds `patchy`, a mesh of unequal links, then had a p99 of 337 ms, two of them
at 1.4 s, and `wide-area` 523. With four they have 216 and 448, and the lone path keeps 87 to 98%. Slowing lanes only
above a share of 0.75 gained `wide-area` a little more (376), and cost the lone path among mixed attacks (80%). The
promise came first.
