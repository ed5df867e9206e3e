# `drain --undo` left the followers of 0.4.0 closed

**Found by** a review of [the drain in the log](group-forgets-a-drain.md), which had brought it in.

**How it showed.** The new command told only the leader of a group of cdcd9d7f, and succeeded. The next leader refused all messages.

**Cause.** That version keeps the order at each member, and the command did not look whether it had arrived.

**Fix.** The command succeeds only once each member shows the order, or has taken it itself.

**Test.** `an_order_is_answered_only_once_each_member_has_it` in `crates/scree/tests/plain/draining.rs`. The case itself was played against cdcd9d7f.

**Cost.** An undo fails if a member answers and stays behind for 5 s. The leader is open all the same, and the error says so.
