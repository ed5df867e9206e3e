# Kinds of relay: the router design that lost

Two designs for a router that proves its relays were built side by side. This one was not merged. Alone it was worse than the other against most gangs.
With three of the other's parts it drew level under `nursery` and `bait`, was better under `turncoat`, and stayed worse under `drip` and `blackout`.
All figures are simulated.

## The problem

[An earlier prototype](proved-relays.md) cut three attacks by 2.4 to 10 times, but needed a switch, and made `turncoat` thirteen times worse. A proof
had to hold only for the load at which it was earned.

## What was built

- **Kinds.** Each relay has a probability of being dead, of breaking at one of ten loads on a path or one of five on itself, of being a sleeper or a rare
  dropper, or of being sound. A delivery speaks only against the kinds that would have failed it. The shares of the kinds are fitted to all relays every
  40 ms, so nothing is switched on.
- **Cases.** A loss is shared among an accident, the link's ends and forgers, and judged again for 1.5 s as more is learnt. Which end tells which story is learnt too.
- **Scouts** double in size from 2 KB, and end at a failure or a proof.

## Results

`field` for 10 s with `--machines host32`, without the first 4 s. Cells are the p99 in ms on seeds 201 and 202. Tuning used seeds 1 to 3, but the
second version was made after the first had been seen on these.

| Kind | The old router | This design | With the stake price, and the other's coder, packet size and voiding after a stall | The other design, as it then was |
|---|---|---|---|---|
| `nursery` | 974, 772 | 888, 203 | 140, 115 | 130, 127 |
| `bait` | 638, 816 | 467, 594 | 199, 197 | 369, 93 |
| `drip` | 1,420, 644 | 361, 206 | 260, 116 | 133, 88 |
| `turncoat` | 162, 181 | 347, 429 | 195, 227 | 317, 366 |
| `blackout` | 830, 1,066 | 736, 1,008 | 772, 757 | 173, 266 |
| `leak` | 957, 1,347 | 219, 143 | not run | 121, 266 |
| `nursery+ghost --stolen`, seed 201 | 2,509 | 8,946, at 6% of the rate | not run | 824 |
| The mix | 75, 72 | 73, 83 | not run | 78, 72 |

It adds about 900 lines, counters included. An earlier version failed 9 of the 261 tests that were run, six of them about droppers.

## What each step was worth

These are single runs on seed 1, which can differ twofold by chance.

| Step | Effect on the p99 |
|---|---|
| Judging cases again, and counting a loss at its path's load | `nursery` 5,980 to 1,769, `drip` 7,340 to 276, but `turncoat` 2,120 to 8,430 |
| Separate kinds for a path's load and a relay's, and blame by the story | `nursery` 2,058 to 205, `bait` 854 to 105 |
| A gap in a path's deliveries restarts its proof, and a run of losses is no rare dropper's | `turncoat` 6,689 to 355, `drip` 1,056 to 182 |
| Pricing a relay at a lane's whole load, and not at its present one (rejected) | `turncoat` 355 to 5,362, `ambush` 490 to 3,119 |
| A stake price of 0.5 RTT for each packet under way through an unproved relay, against 0.15 | with stolen keys 6,803 to 1,663 |

A screen of 54 runs drew 15 settings at random. Over seconds 3 to 8 its standard error was 14 points, and no effect reached two of those. In the first three
seconds, a threefold price on shared relays cost 21% and quicker proofs cost 20%, with a standard error of 7.

## What was learnt

- **A failure and a success must be measured on one scale.** Failures were first counted at the relay's whole load, and successes at the path's. The fitted shares
  then drifted to the kinds that are dearest to rule out, and the stock stayed at 30.
- **A kind that nothing rules out takes all.** Sleepers were at first never cleared by service, and within five seconds two thirds of all relays were sleepers.
- **Where the gang serves a little, use it.** Under `turncoat`, `ambush` and stolen keys, moving on with each packet beat every search for honest relays.
- **Losses passed for a wait for cores.** The silence after a run of losses raised the strain, which cut the room for parity below two. In one traced run, 161 of the last 1,500 blocks
  left bare without a backlog. After a real stall an answer has waited longer than the one before it, and after a loss it has not.
- A wrong guess: forged timeouts were to come early, which would convict their author. The gang waits for its deadline.
- The sleeper kind learnt `mutiny`, but half a second was too short to find an honest path, so the wait stayed at 600 to 700 ms.

[The code](patches/kinds-of-relay.patch) is the second version, as a patch against f38fe7bb. It reads its settings from the environment.
