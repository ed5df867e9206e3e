# The status was good while the followers could not reach each other

**Found by** an independent test of the operator's tools.

**How it showed.** A firewall parted the two followers. The status exited with 0 and said that one more may fail. Stopping the leader then stopped the stream.

**Cause.** A follower told the leader none of its findings about other members.

**Fix.** It passes on `member_absent`. The leader warns of that unless it has the same finding, and counts no such follower towards the margin.

**Test.** `the_leader_warns_if_its_followers_do_not_hear_each_other` in `crates/endpoint/src/watch/members.rs`.

**Cost.** None.
