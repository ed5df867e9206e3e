# A sender group forgot a receiver's farewell with its leader

**Found by** an independent test of the operator's tools.

**How it showed.** A single receiver was stopped for a [planned move](../planned-moves.md), and the sender's leader was killed just then. The new machine refused the exclusive reader.

**Cause.** The leader answered the farewell from its memory, and told its peers only with its next tending.

**Fix.** It tells them at once, and answers only when each one that runs has listed the farewell in turn. A note in the group's log would outlast more, but members of 0.6.0 could not apply it.

**Test.** `a_gateway_goes_on_after_a_planned_move_although_the_senders_leader_dies...` in `crates/scree/tests/plain/procedures/growth.rs` failed without the fix.

**Cost.** Such a receiver stops up to 0.1 s later, or 2 s if a member's upkeep hangs.
