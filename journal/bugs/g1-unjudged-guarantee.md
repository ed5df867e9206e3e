# G1: the guarantee took the turn from a router that worked, and kept it

**Found by** the review of 96a3072.

## How it showed

In a siege with flapping links, a pause of the receiver for 20 s stopped the stream for the next two minutes: 0 to 8% was saved. A path that moved every 5 s had gaps of up to two minutes, with no
corrupt relay too. One narrow line beside the path held the stream to a quarter of it. A healed relay whose key the gang had kept gave 115 s of nothing.

## Cause

The ladder cannot climb where links flap, and only the fast router was judged. The guarantee kept its turn for 120 s, doubling, however little it delivered. After a turn that had yielded, the router
got one period. Its bytes counted in any order, and twice after a change of turn.

## Fix

The guarantee owes half of the router's recent rate, and loses the turn once it is 16 s in debt. That rate is a mean over both layers' turns, so a burst buys little, and it stands still in an outage.
The router is then held to what was owed. Its bytes count once, and only when they are in order. A first turn that an outage may have brought on lasts 30 s, and the router keeps the periods that it had left.
It is not judged during the far end's turn, or the two ends could hand each other the turn for ever. [The protocol](../../crates/mesh/PROOF.md#turns) has the rules. They have [since changed](#two-relatives).

A first version let the router keep its turn at the cut ladder's own rate. One good period would then have bought 160 s of a trickle.

## Test

`sim/tests/progress/turns.rs`: three pauses in a siege, a router that is behind in one, two moving paths, a narrow line beside the path, and a healed relay. The unit tests of `turns.rs` state the schedule.

## Cost

While the stream stays behind and the ladder is of no use, it still has 16 s in every 176, and more at first. Where only the ladder delivers, the router gets two more periods of 10 s in the first two minutes.
A cold ladder's warm-up is spread over short turns, which the proof covers only for the first two ceilings. No format changes.

**Attacked.** With new seeds, in the simulator: four pauses of 14 to 42 s at full size, seven draws of a lone path, and some fifty chains and small gangs beside 96a3072. None that held there broke.

## Two relatives

Where the fast router itself got only about a third, the ladder's turns took the stream down to 21%. And in a model, relays that left the router a window with a few holes had every turn of the ladder cut short,
while the router kept 160 s at class 0's rate. In both, each layer was held only to the other, and the gang could spoil both.

Now both are held to [spreading](g4-stolen-keys.md), whose rate it cannot lower, and the schedule is one of credit instead of periods. `a_thin_siege_leaves_a_third...` is a plain test, and gets 46%.
`a_gang_that_has_every_turn_of_the_scheduled_mode_cut_short_gains_little` in `guarantee/turns/tests.rs` plays the model. The ladder's turns are still cut short there, but the stream gets over 70% of spreading's rate.

The router now has 8 s of credit, where it had a period of 10 s. With 600 real relays under `scapegoat`, on a machine that other work crowded, it needed more than that after a pause, and a first version then spread for most of a minute at 2% of the rate.
So the router gets 22 s where the others are of no use, a round drains before it ends, and spreading's rate counts only its own chunks.

**Attacked.** The three layers' turns, with real processes. A gang can [keep the turns long and the bar low](g4-stolen-keys.md#attacks-on-the-fix) with one floor in each round.
In a model of the turns, one that serves a ninth of a single burst each minute has the ladder's first turn renewed for over eight minutes. Both are [fixed](g4-stretched-turns.md), and a round is now dropped instead of drained. Honest relays on shared lines were spread for 13 s after an outage of 30 s, at a fifth of the offered rate, and then left to the router.
