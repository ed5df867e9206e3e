# A full receiver group stopped taking confirmations

**Found by** an independent test of the core.

**How it showed.** With no fault, a reader worked through the backlog of full disks. Soon one confirmation was never answered, although each reserve was whole.

**Cause.** Batches got the reserve only if a note waited *behind* them. A note ahead of them is not done before its job has ended, and a commit marker has followed.

**Fix.** They get it until a commit marker covers the last note.

**Test.** `a_confirmation_is_answered_though_batches_that_find_no_room_follow_it` in `testing/trial/tests/groups/storage/upkeep.rs`.

**Cost.** None.
