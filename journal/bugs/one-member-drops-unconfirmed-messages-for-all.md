# One member's config dropped unconfirmed messages for its whole group

**Found by** a reading of the site's code.

**How it showed.** With `drop_unconfirmed` at the leader alone, the group pruned what its named reader had not confirmed, and nothing warned. A leader that lacked a reader's name did the same, with a warning.

**Cause.** The leader's limits raise every member's low watermark.

**Fix.** The members' profiles carry that setting with their `readers`. A leader holds all pruning until a majority has been heard, and while any that is heard differs.

**Test.** `a_leader_drops_nothing_unconfirmed_that_the_other_members_would_keep` in `several_streams/groups.rs`.

**Cost.** A change of either setting takes effect once the last running member has it, and the disks fill meanwhile. That includes an upgrade from 0.6.0 under `drop_unconfirmed`.
