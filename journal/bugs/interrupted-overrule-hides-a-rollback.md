# A sender group that restarted just after an overrule hid its rollback

- **Found by** an independent test of the core, on real processes.
- **How it showed.** The sender's folders and the receiver's machines went back from 100 to 50, and the stop was overruled. The mesh failed as the sender group entered its new recovery epoch, and its members restarted.
  An exclusive reader, and a plain one at 101, were then served as if nothing had happened.
- **Cause.** A cold group's first session anchors nothing, and the second had to find the rollback again. Only the old labels showed it, and the new leader had replaced those.
- **Fix.** The first session commits how far the stream had gone, or that its end was unknown, before the group takes its recovery epoch.
- **Test.** `a_sender_group_that_restarts_just_after_an_overrule_still_announces_the_rollback` in `testing/trial/tests/groups/anchors.rs` failed without the fix.
- **Cost.** One more commit after an overrule.
