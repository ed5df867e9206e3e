# The accused and the witnesses

**In short.** Honest relays [were shown like droppers](bugs/honest-relays-are-named-like-droppers.md). The report of a drop says more than where it happened: it says who signed last.
With that, no relay that was never corrupt was suspected in any run, and a dropper of 1 in 2,000 beside the sender is after two to five drops.

## What the reports say

From 2 real and 5 simulated sieges of 60 or 600 relays. These are occasions on links that worked, against the relay that the report points to.
The relays that were never corrupt delivered 594,000 packets, and the rare droppers 348,000.

| report | accused | never corrupt | rare droppers | the gang |
|---|---|---|---|---|
| the sender's own timeout, or one on the receiver's link | the relay | 0 | 91 | 257 |
| a timeout with the next relay's signature | the next relay | 5 | 48 | 3,169 |
| a timeout without | its author | 35 | 45 | 2,312 |
| an outage without a hint | its author | 11 | 25 | 1,710 |

The signature is not verified for this. A relay that invents one becomes a witness far more often than the usual relay, and is judged for that.

## Options

These were replayed on the logs. The figure is the highest odds that any relay that was never corrupt reached.

| model | odds | |
|---|---|---|
| one rate for each relay, and a higher rate of accidents for witnesses | 250 | one outage with swallowed hints. Without that relay, under 1 |
| and a witness's own drops explain a fiftieth | 63,000 | 60 without that relay |
| **two rates for each relay,** bursts count once, and all messengers are witnesses | 1.6 | also among gangs of only `frame`, `alibi`, `smear`, `scapegoat` or `throttle` |
| and the rate of false witness names a relay as readily | 1,000,000,000 | the old fault: the honest common end of many droppers looks like their slanderer |

So false witness tells against a relay only beyond three times the mesh's usual rate of charges.

**Wrong guesses.** That a charge should count only if its witnesses had no other incident just then: that kept 10 of the rare droppers' 48.
That two occasions of any kind are enough: one true drop and one slander then named a relay. And the first form of late timeouts made new false pleas, since the hints before them were still thrown away.

The bound on one witness's word let `sidestep` hide on one seed, since all its pleas had the same witness. Whether a relay's strikes show is now judged without that bound.

## Results

| | honest: suspected | honest: avoided | droppers: avoided |
|---|---|---|---|
| real processes before, 2 meshes and 5 simulations on 5 cores | | 47% | 89% |
| real processes now, 4 meshes and a build on 5 cores | 0 of 16 | 9%, and 43% at most | 64% |
| `droppers.rs`, on seeds that were not tuned on | 0 of 32 | 2% | 86% from the fourth drop on |

In the real runs the droppers had one to five drops each, and all five with four or more were suspected. In the small siege, on 20 new seeds, `prowl` was named for 9 to 30 s of 30, `sidestep` for 16 to 30, and an honest relay for 1 at most.

## What no report can tell

- A relay that drops only what comes from some neighbours, and neighbours that each replace a deeper timeout by their own now and then, give the same reports. So several corrupt neighbours can get an honest relay suspected. One witness's word is bounded, and a suspicion excludes nobody.
- A thief of a relay's key can write its reports. Up to one suspect in ten was a cleaned or sleeping member of the gang that had dropped nothing.
- Behind corrupt neighbours a rare dropper takes longer to find. One was not even avoided after nine drops.

## Naming only what the reports name

Since no report tells a dropper from lying neighbours, the verdict above now only *implicates* a relay. It is `suspected` if the same weighing also finds it guilty on the charges that have no relay as witness.
Otherwise the operator gets a set: it, and every party to its telling charges. Routes use the first weighing alone, as before, and a relay is named at the same moment as before.

A smaller set, of the strongest charge alone, was not built: one charge can be an accident, and the verdict rests on all of them.
In the four sieges of `droppers.rs`, 4 of the 12 droppers with four drops or more were named. All 4 are neighbours of the sender, and all are still suspected alone.
The honest relay that nine neighbours frame is now only in a set with them. The cost is a second, smaller weighing twice a second, and that a dropper deep in the mesh is named only among its neighbours.
