# Runs weighed together, and scouts that shadow lanes

A gang that aimed at the router cost a p99 of 600 to 1,400 ms, against 75 for the mix. [The first design](trust-and-scouts.md) against that was not merged: a gang could tell its
scouts from lanes, and one that pleaded outages kept it seconds behind. This one keeps its coder and replaces its beliefs and its scouts.

## What was built

- **Runs are weighed together.** A run is up to 64 packets in a row on one path. The last two seconds of them are kept, and every 10 to 40 ms each is weighed again by what the others
  have shown of its relays, before it and after. So a run that fails forfeits its credit, and a framed relay is cleared when its accuser fails elsewhere, without a rule for either.
- **The same pass learns the gang:** how many unknown relays betray, after how many packets, with which story, and what share of the packets they lose.
- **An excuse is worth the chance that it is true:** a tenth of the chance that the link was down when the packet left. A packet that is lost off its plan counts against the relay that left the plan.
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

## What failed

- **Learning which end of a link the gang blames.** One convicted relay then explained every loss of its paths as a forger, and `nursery` went from 132 and 150 to 335 and 279.
- **No credit for a relay that a failure has spared.** `leak` went to 5,000 and `audition` to 8,900. The search needs it to keep half of a failed path.
- **Learning patience from every run.** Honest relays then pass for ever more patient traitors, and no proof is left.
- **Voiding the proofs in a stall** changed nothing under `blackout` on three seeds, and is gone.
- **The full price for every traitor.** A relay that loses 1 packet in 20 was then dearer than sharing the only other one. Prices now follow the harm.
- A wrong guess: the first design was thought to show honest relays as avoided by chance. It weighed strikes with a constant, and they now follow the doubt.
