# One member's config dropped unconfirmed messages for its whole group

**Found by** a reading of the site's code.

**How it showed.** With `drop_unconfirmed` at the leader alone, the group pruned what its named reader had not confirmed, and nothing warned. A leader that lacked a reader's name did the same, with a warning.

**Cause.** The leader's limits raise every member's low watermark.

**Fix.** The members tell each other that setting. A leader holds all pruning until a majority has been heard, and while any that is heard differs.

**Test.** `a_leader_drops_nothing_unconfirmed_that_the_other_members_would_keep` in `several_streams/groups.rs`.

**Cost.** A change of either setting takes effect once the last running member has it, and the disks fill meanwhile.

The first fix sent the setting as a made-up reader's name. An independent test of it found that a rolling upgrade then stopped at its first machine, since 0.6.0 compares the names. It is now a message of its own, and a member that does not send it is taken to agree.

The same test found that a sender whose disk then filled went by the disputed leader's limits, and raised the receiver's low watermark. Such a leader now states no limits, so a full sender prunes only its own copy
(`a_full_sender_prunes_nothing_for_a_receiver_whose_readers_are_disputed` in `recovery/pruning.rs`).
