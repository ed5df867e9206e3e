# A sender demands bookmarks needlessly after its first session (open)

- **Found by** the trial of groups, with seed 910002 at a45c3773. It was not tried on real processes.
- **How it showed.** The sender refused producers without bookmarks, although there had been no second sender. Nothing is lost, and `--allow-plain-clients` ends it.
- **Cause.** The receiver group's folders went back in the moment between its first label and the stream's first session. A sender that has had no session, beside a receiver that has forgotten something, cannot rule out a predecessor.
- **Why it stays.** The labels show no session, and the sender could go by that. But so do those of a new site that had taken an earlier sender's checkpoint, and that sender may still be giving out counts.
  The needless demand takes a restore within the stream's first second, and a missing one can lose messages. So that was not built.
- **Test.** `a_lone_senders_first_session_with_a_restored_group_demands_no_bookmarks` in `testing/trial/tests/groups/anchors.rs` is expected to fail.
