# `scree salvage` refused a member's anchor

**Found by** an independent test of the operator's tools.

**How it showed.** The manual advises giving a lost machine's data folder and its anchor. For a member, the command then failed.

**Cause.** It knew an anchor by its ring, which only a single sender has.

**Fix.** A member's anchor counts by its label, whose stream must be the sender's. Given alone it is refused, since it holds no messages.

**Test.** `the_status_names_the_command_for_what_an_excused_member_has_kept...` in `crates/scree/tests/plain/salvage.rs` failed without the fix.

**Cost.** None.
