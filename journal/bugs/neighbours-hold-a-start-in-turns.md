# Neighbours held a start for one wait after another

**Found by** an independent test of the mesh.

**How it showed.** Six corrupt neighbours that claimed a longer log, 17 s apart, held a start for 105 s. And 400 neighbours that dropped all packets held it for 15 s.

**Cause.** A neighbour's time ran only while it was waited for. So one that began to lie late had its whole 20 s ahead. And 256 dials that hung took all places for 10 s, before the others had been called.

**Fix.** Each neighbour's time runs from its first call, or from the last block that the root has signed, whatever it says meanwhile. An honest one that hears of a change later is like one that tells a running endpoint.
The first calls have 1,024 places. Beyond that, a dial that has had its 3 s makes way.

**Tests.** `liars_that_take_turns_hold_it_no_longer_than_one_does` and `a_crowd_of_silent_neighbours_is_waited_for_together_and_hides_no_honest_one`, in the gossip's simulation. The bug's two scripts, on real processes, had a message saved after 20.2 and 3.7 s.

**Sequel: the status.** Meanwhile it said `no_neighbours`, and blamed the site's network or key. It now says `membership_awaited`, and names those that claim a change and those that are silent. A follower says so after 4 s,
and a member that its group has informed does not wait. The test is `the_status_names_the_neighbour_that_holds_a_start`. On real processes, and busy cores, a message was saved so many seconds after the start:

| | Sender | Receiver | Three senders | Three receivers |
|---|---|---|---|---|
| Six liars, 17 s apart | 20.1 | 20.6 | 20.4 | 21.8 |
| 400 silent neighbours of 600 | 3.9 | 3.1 | 4.7 | 6.8 |

**What remains.** Liars together can still add 20 s to a start, and each further 1,024 silent neighbours 3 s.
