# Neighbours held a start for one wait after another

**Found by** an independent test of the mesh.

**How it showed.** Six corrupt neighbours that claimed a longer log, 17 s apart, held a start for 105 s. And 400 neighbours that dropped all packets held it for 15 s.

**Cause.** A neighbour's time ran only while it was waited for. So one that began to lie late had its whole 20 s ahead. And 256 dials that hung took all places for 10 s, before the others had been called.

**Fix.** Each neighbour's time runs from its first call, or from the last block that the root has signed, whatever it says meanwhile. An honest one that hears of a change later is like one that tells a running endpoint.
The first calls have 1,024 places. Beyond that, a dial that has had its 3 s makes way.

**Tests.** `liars_that_take_turns_hold_it_no_longer_than_one_does` and `a_crowd_of_silent_neighbours_is_waited_for_together_and_hides_no_honest_one`, in the gossip's simulation. The bug's two scripts, on real processes, had a message saved after 20.2 and 3.7 s.

**What remains.** Liars together can still add 20 s to a start, and each further 1,024 silent neighbours 3 s.
