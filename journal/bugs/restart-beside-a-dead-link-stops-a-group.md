# A restart beside a dead link left a group without a leader

**Found by** an independent test of the groups.

**How it showed.** The link between two members was down, and the third restarted. It reached both, but no leader was ever elected. After a restart of all three, one was.

**Cause.** The third saw a current majority, and left the election to those two, which did not hear each other. Where it did stand, it lost if another had the longer log, as a leader does whose only follower has stopped.

**Fix.** A recovering member that has seen a current majority hold no election for 3 s stands itself, and needs every vote, as in any cold election.
A voter that has seen none for as long gives the candidate the end of its log first, in the frames that mend a damaged one.

| Option | Why not |
|---|---|
| Pass frames on through the third member | The status would hide the dead link, and a member could speak for another |
| Count the election as warm | The leader would count itself before it is current, which the model does not cover |

**Test.** `a_member_that_restarts_between_two_that_do_not_hear_each_other_is_elected` in `testing/group-sim/tests/stories/service.rs`, for links that are down one way or both.

**Cost.** The group stands for 3 s, and then needs the far end once.

**What remains.** If that member comes back on an empty or old disk, it needs a snapshot, which only a leader gives. The group then waits for the link.
