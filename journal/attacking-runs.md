# Attacking the router that weighs runs, and the new patience

An independent test played replies to [the router with runs and shadows](runs-and-shadows.md), as first merged, with the links' patience for a backlog on top.
The *earlier router* is the one before both. Figures are p50 / p99 in ms, simulated with modelled links unless stated, and each is one run. Such runs differ
twofold by chance. No run of the new code lost, repeated or reordered a message, convicted an honest relay or panicked.

## On `field`

Seed 7301, 9 s without the first 3, or 11 s behind `lull`. The earlier router cannot be given the new kinds `tardy`, `cue`, `doorman` and `lull`.

| Reply | New | Earlier |
|---|---|---|
| `dawdle`, 230 ms | 2,607 / 3,607, and rising | |
| `dawdle`, 150 ms | 1,203 / 1,692 | 49 / 118 |
| `dawdle`, 80 and 40 ms (\*) | 608 / 979, 83 / 135 | 52 / 199, 58 / 98 |
| `tardy+turncoat`, 200 ms | 1,573 / 2,001 | |
| `lull+nursery+churn+falter` | 124 / 1,504, and over after 4 s | |
| `lull+leak+perjure` | 621 / 1,304, to the end | |
| `mutiny` of 1.5 s, and of 3 s with `churn+falter` (\*) | 55 / 983, 53 / 975 | |
| `tardy+nursery`, `tardy+leak`, `tardy+cue` | 115 / 494, 78 / 293, 121 / 273 | |
| `lull` before `scapegoat`, `cue+doorman`, `turncoat` | p99 392, 237, 192 | |
| `volley`, 1 in 6 (\*) | 93 / 282 | |

(\*) A build of the router alone, from just before its merge. So are `tenure`, `nursery`, `ambush`, `leak`, `withhold`, `delay` and `drip` below.

**Delay is the best reply.** A packet that turns up within 250 ms of its timeout counted as an accident, and one that is late but inside its deadline as served. Scouts are
a light load, so such relays pass them. This is from reading. It fits that `dawdle+lag`, whose answers come later still, gets only 53 / 69, and that a trial build in which
lateness is a betrayal took the first row to 321 / 797. The two replies behind `lull` were not traced.

**Wrong guesses.** Each of these stayed under a p99 of 190:

- A scout's path is probed just before, which gives it away (`cue`).
- All losses on the endpoints' links share one excuse (`doorman`).
- Serving for longer than a run: `tenure` of 100, `nursery` and `ambush` of 70.
- Too little harm to be minded: `leak` of 0.85. Also `withhold`, `delay` and `drip+falter+churn`.

## On a small mesh

It is that of `testing/sim/tests/shortcuts.rs`: one honest path of 8 Mbit/s, 12 corrupt shortcuts, and 400 messages a second. Figures are the p50 of three seeds.

| Reply | New | That trial build | Earlier |
|---|---|---|---|
| `turncoat` | 5,034, 7,086, 10,469 | 1,328, 1,281, 1,377 | 486, 553, 397 |
| The same on real processes, on a busy machine | 10,592, 10,527 | | 2,257, 1,346 |
| `dawdle`, 900 ms | 1,975, 1,983, 2,275 | 2,345, 4,506, 2,542 | 858, 321, 131 |

In a like mesh with random links, a neighbour of the sender had lost 1,602 of 2,228 packets, and its doubt was 0.14, against 0.13 for an honest one. Its losses fall on the sender's own link, where
most pass for one accident, and its light share passes short runs. The router does this without the links' patience too (p99 1.4 to 9.7 s, against 4.7 to 11.3 with it). `throttle` and `drip` took the p50 from 115 and 84 to 439 and 251.
Over 300 s that stream fell up to 15 s behind and caught up again, and an overloaded one got over 80% of the path. So promise 4 held.

## After the router's mends

Lateness now counts as a betrayal, and a loss that an accident could explain no longer counts in the accused's favour. The router was mended against these very runs, so they are no test of unseen cases.

| Reply | Before | After |
|---|---|---|
| Small mesh, `turncoat`, p50 | 5,034 to 10,469 | 242 to 307 |
| Small mesh, `dawdle`, p50 | 1,975 to 2,275 | 96 to 443 |
| `dawdle`, 230 ms | 2,607 / 3,607 | 53 / 141 |
| `tardy+turncoat` | 1,573 / 2,001 | 79 / 602 |
| `lull+nursery+churn+falter` | 124 / 1,504 | 101 / 841 |
| `lull+leak+perjure` | 621 / 1,304 | 53 / 543 |

Further replies on `field` had these p99s: `lull+tardy+leak` 741, `warp+dawdle` 412, `dawdle+slander+ghost` 282, and at most 240 for `lull+leak+churn+falter`, `jam`, `hoard`, `choke`, `slander+ghost` and `turncoat`.
**So the best reply that is left is to serve first and strike later.** On one drawn mesh `turncoat` still gets 429, against the earlier router's 149. The mended router was not run on real processes here.

## Elsewhere

- **Meshes drawn from a wide space,** under their own attacks: 24 draws of 12 to 45 s, on one of those three builds each. Most were level. The new router was twice as bad or worse in one p99 (185 against 63) and in two rates (245 against 631 and 288 against 1,369 a second),
  and far better in one p99. Three tight draws with paths of 17 to 21 relays and flapping links were 9 to 11 s behind after 12 s with either router. They were not followed to the end of their warm-up.
- **Patience for a backlog,** on a lone path of 4 Mbit/s under `silent`, `choke` and `throttle`: 404 to 446 messages a second, of 488 at most, against 370 to 406.
- **The first messages after a rest,** under six kinds that delay, throttle or serve only probes: the p99 was at most 634, against 1,159 without rests.
- **Chains** of 0.06 to 20 Mbit/s, two of them with much jitter, got over 60% of their path.
- **Chores.** A lone path of ten relays with 32 links each, with 12 to 40 ms before each turn or with 80 other cores' work on 32: 77 to 105 messages a second of 122, and 77 to 103 without chores. The scheduled mode's packets dial for themselves.
  No gang was found that keeps a timer late, and none of these waits does so every time. A relay that is always late needs a minute to dial 32 neighbours for a flooding turn, as the proof says.

## The checks

These ran in the model of `checkup/tests.rs`, with two thirds of the relays lying.

- **A gang could hide a dark provider.** If it lost every check, hardly any got as far as the provider, which was never called down in 5 of 8 runs of 200 s, and kept its last state of *up*. Now a group is *unknown* once
  eight checks in a row were lost on their way to it. The gang can still keep it from being called down. One that loses half of the checks cannot.
- **A gang that reads each check's path** made an honest provider the worst in the list for most of the time. It got it called down in 3 of 12 runs among 48 relays, for 24 s of 300 at most, and never among 600. The manual allows for both.

## Not tried

The full rate on real processes, where the machine was too busy to tell the routers apart. `Input::Busy` from a hostile transport, since the gang has no kind below its frames. Held packets that put off the notice of a dead sender.
Growth of memory over long runs: the new tables' bounds were only read.
