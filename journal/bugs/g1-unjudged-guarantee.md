# G1: the guarantee took the turn from a router that worked, and kept it

## How it showed

In a siege with flapping links, a pause of the receiver for 20 s stopped the stream for the next two minutes: 0 to 8% was saved. A path that moved every 5 s had gaps of up to two minutes, with no
corrupt relay too. One narrow line beside the path held the stream to a quarter of it. A healed relay whose key the gang had kept gave 115 s of nothing.

## Cause

The ladder cannot climb where links flap, and only the fast router was judged. The guarantee kept its turn for 120 s, doubling, however little it delivered. After a turn that had yielded, the router
got one period. Its bytes counted in any order, and twice after a change of turn.

## Fix

The guarantee owes half of the router's recent rate, and loses the turn once it is 16 s in debt. That rate is a mean over both layers' turns, so a burst buys little, and it stands still in an outage.
The router is then held to what was owed. Its bytes count once, and only when they are in order. A first turn that an outage may have brought on lasts 30 s, and the router keeps the periods that it had left.
It is not judged during the far end's turn, or the two ends could hand each other the turn for ever. [The protocol](../../docs/protocol.md#the-guarantee) has the rules, and step 5 of the proof is redone.

A first version let the router keep its turn at the cut ladder's own rate. One good period would then have bought 160 s of a trickle.

## Test

`sim/tests/progress/turns.rs`: three pauses in a siege, a router that is behind in one, two moving paths, a narrow line beside the path, and a healed relay. The unit tests of `turns.rs` state the schedule.

**Still open:** where the fast router itself gets only about a third, the ladder's turns take the stream below that. `a_thin_siege_leaves_a_third...` gets 21%, and is expected to fail.

## Cost

While the stream stays behind and the ladder is of no use, it still has 16 s in every 176, and more at first. Where only the ladder delivers, the router gets two more periods of 10 s in the first two minutes.
A cold ladder's warm-up is spread over short turns, which the proof covers only for the first two ceilings. No format changes.

**Attacked.** With new seeds, in the simulator: four pauses of 14 to 42 s at full size, seven draws of a lone path, and some fifty chains and small gangs beside 96a3072. None that held there broke.
One attack on the schedule works, in a model of the two layers, and is **open**; the old schedule could not cut a turn short. Relays that leave the router a window with a few holes can have a warm ladder's pause follow its start, which
is over 16 s. Every turn is then cut short, and the router keeps 160 s at class 0's rate. `a_turn_outlasts_a_pause_that_follows_its_start` in `turns.rs` is expected to fail. No gang in the simulator plays it.
Crediting the ladder with the router's bytes that it puts in order might mend it, and was not tried.
