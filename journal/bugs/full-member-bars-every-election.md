# One full disk and one restart left a group without a leader for good

**Found by** an independent test of the core, after a lead of one of the groups.

**How it showed.** A group's disks filled behind a named reader, one of them earlier. Another member restarted. The group then waited for the full one, which
could prune only after a confirmation, and so only under a leader.

**Cause.** The restarted member counts only after a unanimous election, and a vote waited for all of the voter's writes.

**Fix.** After 3 s of a stalled write a member *stands aside*. It still refuses a candidate that lacks what it has synced or knows to be committed, and otherwise answers without a sync. Such a vote counts
only towards unanimity, as an excuse does. So a majority has the term on its disks, and nothing that the full member has acknowledged is given up. A leader that has no majority
without such a member calls that election.

**Tests.** `a_member_may_restart_beside_one_whose_disk_stays_full` and `what_a_full_member_has_only_in_memory_bars_no_election`, in `testing/trial/tests/groups/storage/upkeep.rs`.

**Cost.** The election is cold, so the group needs the far end before it takes batches. A full member that has synced the longest log must get room.

**Attacked** by an independent test of the fix. At first the member compared its log in memory, so entries that nobody had synced barred every candidate.

**Attacked again,** with five members. If one more was dead, the leader stayed, committed nothing, and refused the excuse. It now stands down even if the election has to wait, so the group names
whom it waits for. `five_members_take_the_excuse_of_a_dead_one...` failed without that.

**Model-checked.** `crates/group/tests/model/stalls.rs` has each vote as a step, with stalls, crashes that forget a vote, and emptied disks. It holds in 10 million states, with two campaigns and two restarts.
It loses a commit if such a vote compares no logs, or if a stalled member's word counts. The group simulator demands a majority of synced votes of each leader, and catches the planted `counts-unsynced-votes`.
