# The receiver's floods

**The problem.** On a quiet machine, d9206f27 had single stalls of 170 to 340 ms on plain `field` and `corvane`, about one in 10 s. One run of 15 s had a p99 of 381 ms, where c8e918b0 had 68 on the same seed.
It also took 14.9 cores against 11.5, nearly all of the difference in relays that carry little: 437 of them took 3.2 cores, where 180 had taken 1.2. The earlier figures had missed the stalls, since they leave out the first 10 s, and most came then.

**Wrong guesses.** The new router was blamed for both. But five simulated runs with `--machines host32` had no wait over 150 ms after the start, with the whole endpoints or without. The ceiling was thought to have fallen too, and had not: 400,000 and 437,000
against 405,000 and 441,000. `bench/stages` put the slowest messages in resends and hand-offs, which showed the effect and not the cause.

**The cause.** A scratch build logged each flood, and each time that an end's mesh thread woke late. On a quiet host, the large stalls began with a flood of the *receiver's*. Since [evidence must have crossed before a drain](the-last-nine.md#evidence-that-has-not-crossed),
the receiver answers a note after each burst of convictions. It keeps no paths ready, so its router began from nothing, and flooded after 150 ms. All 600 relays then dialled, on the cores that the sender uses too. The simulator has no such notes.
So any gang could have bought a stall with one conviction.

**The mend.** A receiver with further streams already started from the paths that the sender's packets came by. Now every receiver does. It is one condition less.

| `field`, the first 3 s left out | p99, ms | cores | the receiver's floods after 2.5 s |
|---|---|---|---|
| before, seeds 64023 and 64024, 14 s | 381, 201 | 14.8, 14.4 | 3, 2 |
| no notes at all, seed 64023 | 79 | 12.8 | 0 |
| the mend, seeds 64023 to 64025, 16 s | 86, 79, 84 | 12.7, 12.2, 12.8 | 0 |
| that, and no flood for ten round trips after a way back | 73, 85, 79 | 12.9, 13.6, 12.9 | 0 |

All are real processes with two threads for the clients, and single runs. Three more runs were lost to a robbed host. In `testing/sim/tests/notes.rs`, 96 notes took 39 floods before and none after, with the wait or without it.
So [the wait](patches/floods-wait-for-the-ways-back.patch) was left out: it showed no gain, and would delay a further stream's receipt when the ways back do fail.

**What is left.** A gang that serves the sender's packets and drops the receiver's can still force such a flood, if it sits on all of the up to eight ways back. That was not played.
