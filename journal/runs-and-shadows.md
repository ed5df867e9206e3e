# Runs weighed together, and scouts that shadow lanes

A gang that aimed at the router cost a p99 of 600 to 1,400 ms, against 75 for the mix. [The first design](trust-and-scouts.md) against that was not merged: a gang could tell its
scouts from lanes, and one that pleaded outages kept it seconds behind. This one keeps its coder and replaces its beliefs and its scouts.

## What was built

- **Runs are weighed together.** A run is up to 64 packets in a row on one path. The last two seconds of them are kept, and every 10 to 40 ms each is weighed again by what the others
  have shown of its relays, before it and after. So a run that fails forfeits its credit, and a framed relay is cleared when its accuser fails elsewhere, without a rule for either.
- **The same pass learns the gang:** how many unknown relays betray, after how many packets, with which story, and what share of the packets they lose.
- **An excuse is worth the chance that it is true:** 0.4 of the chance that the link was down when the packet left. A packet that is lost off its plan counts against the relay that left the plan.
- **A packet that takes twice its time is lost,** unless all lanes were silent together or the sender did not run.
- **A scout shadows a lane.** For one run it gets a copy or further parity whenever its lane gets a shard, with the same size and with detours. Scouts get up to 0.3 packets for each shard.

## The steps

Figures are simulated with modelled links: `field --attack KIND` for 10 s without the first 4, as the p99 in ms on seeds 1 and 2. Such runs differ twofold by chance, so only large effects show.
`audition` stands for `audition+churn+falter` with `packets=6`.

| Step | `nursery` | `leak` | `turncoat` | `audition` |
|---|---|---|---|---|
| The old router | 655, 671 | 796, 1,228 | 60, 127 | 1,816, 1,539 |
| The first design, without scouts | 178, 74 | 177, 70 | 82, 179 | 3,322, 4,375 |
| Runs weighed together, with the share of traitors fitted to each run's surprise | 1,445, 3,674 | 2,331, 2,922 | 2,355, 3,594 | 7,893, 8,667 |
| That share fitted to the relays' doubts | 194, 1,842 | 157, 2,865 | 2,214, 2,261 | 8,946, 8,946 |
| Excuses at a tenth, no hint makes a loss a repeat, and a floor on that share while most runs fail | 308, 232 | 167, 1,228 | 1,248, 1,565 | 4,665, 132 |
| Failures that point to others prove a relay only so far, and a higher floor | 132, 150 | 75, 241 | 127, 97 | 122, 292 |
| Traitors' patience from failed runs alone (rejected) | 141, 76 | 141, 83 | 429, 537 | 85, 82 |
| Also from runs through known traitors, and scouts that a full line does not stop | 110, 125 | | 381, 418 | |
| Many short runs prove no more than one | 82, 70 | | 129, 69 | |

## What an independent test found

The first merged version (bf70cd52) was worse than the old router against gangs that serve a light load. On real processes `turncoat` had a p99 of 519 ms against 345, and on a
small mesh it fell 10 s behind. These mends followed. The small mesh is that of `testing/sim/tests/shortcuts.rs`, where the old router has a median of 400 to 550 under `turncoat`.

| Change | Effect, before and after |
|---|---|
| The stake is what a relay was lately given, against a scout's length | `turncoat` 621 and 249 to 193 and 103, but `nursery` 68 and 77 to 124 and 154 |
| Among traitors, parity gives way only to a longer backlog | With `--machines host32`, the mean of five runs from 295 to 225 |
| A silence of all lanes, or the sender's own pause, makes no packet late | With an end stalled a quarter of the time: the mix 196 to 163 (receiver) and 309 to 261 (sender), `nursery` 738 to 556 and 574 to 378. `blackout` 173 to 203 |
| A packet that turns up late is excused only after such a silence | `dawdle` of 150 ms from 2,570 and rising to 294, on different seeds |
| Lateness within the deadline counts too | `dawdle` of 80 ms from 261 to 160. No change at 150 ms |
| **An accident befalls paths with a traitor too** | The small mesh's medians from 1,180-1,500 to 510-780, and `turncoat` on `field` from 164 and 243 to 63 and 129 |
| A lane that moves up to be the first is compared at once | Those medians to 260-310 |
| Parity and scouts give way again where half is missed | Every key stolen: 1,682 and 1,401 to 842 and 1,007 |

The one in bold was an error in Bayes' rule. A loss that an accident could explain was likelier without a traitor, so each further loss on a link cleared the accused.
Some of the designs below were rejected while it was there, and may deserve another try.

## Results

Each is one simulated run on a seed that little was tuned on, before the last change above. The target's runs of 30 s were not made. The old router's are on seeds 1 and 2.

| p99, ms | Old router | Modelled links, seed 201, seconds 5 to 12 | `--machines host32`, seeds 201 and 202, seconds 4 to 10 | Target |
|---|---|---|---|---|
| `nursery` | 655, 671 | | 126, 87 | 120 |
| `leak` | 796, 1,228 | | 127, 167 | 120 |
| `bait` | 646, 803 | | 225, 174 | 150 |
| `turncoat` | 60, 127 | | 167, 132 | 150 |
| `drip` | 444, 394 | 158 | | 150 |
| `warp`, `scapegoat`, `garble`, `jam` | 61 to 771 | 95, 79, 101, 102 | | 120 |
| `volley` | 160, 154 | 124 | | 150 |
| `blackout` | 559, 695 | 157 | | 400 |
| `mutiny` | 698, 633 | 609 | | 400 |
| `nursery+ghost` | 840 on seed 2 | 113 | | 250 |
| `audition` | 1,816, 1,539 | 110 | | |
| Long links | 121, 130 | 144 | | 150 |
| The jump, and among nurseries | 130, 77 | 66, and 224 | | 120 |
| The mix | 87, 56 | | 83, 66 | No worse |
| `corvane` | 40, 38 | 39 | | No worse |

The old router's column has modelled links, which are two to three times kinder than `host32`. Of 16 drawn meshes the old router met the targets on 10 and this one on 9, and three timed out for both.
`needle` is as fast once the path is found, which took 1 to 2 s longer on two seeds of three, [until that was mended](three-regressions.md).

## What stands in the way

- **The start waits 0.5 to 1.7 s.** A report of a loss takes 120 to 180 ms, and the packets under way meanwhile share the few links that are known to be up. Under `leak`, 100 losses convicted
  10 to 20 relays. More probes would mean more handshakes. `mutiny` is such a start.
- **The line is full.** Data, parity and scouts take 90 to 110 of its 125 MB/s, so a burst of resends cuts the parity. The slow seconds are those with codes of 2 in 3 or less.
- **Detours cross unproved relays,** so a lane of honest relays still loses up to one packet in 15.
- **The router has grown** by 1,100 lines with its tests and by 23 constants, and was meant to shrink. `reputation` still keeps its own belief about each relay.

## What failed

- **Learning which end of a link the gang blames.** One convicted relay then explained every loss of its paths as a forger, and `nursery` went from 132 and 150 to 335 and 279.
- **No credit for a relay that a failure has spared.** `leak` went to 5,000 and `audition` to 8,900. The search needs it to keep half of a failed path.
- **Learning patience from every run.** Honest relays then pass for ever more patient traitors, and no proof is left.
- **Voiding the proofs in a stall** changed nothing under `blackout` on three seeds, and is gone.
- **The full price for every traitor.** A relay that loses 1 packet in 20 was then dearer than sharing the only other one. Prices now follow the harm.
- **Learning whether the first traitor on a path is the one that drops.** `bait` went from 256 and 147 to 566 and 779.
- **Bounding a relay's credit apart from its convictions.** Framed relays then stayed convicted, and the mean of ten runs rose from 174 to 226.
- **A floor on the doubt from a relay's share of lost packets,** and wariness whenever much is missed, showed no gain.
- **Taking all losses on the endpoints' links for one accident** kept the corrupt neighbours of the sender from being convicted.
- A wrong guess: the first design was thought to show honest relays as avoided by chance. It weighed strikes with a constant, and they now follow the doubt.
