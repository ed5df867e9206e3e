# A sender demands bookmarks needlessly after its first session (open)

- **Found by** the trial of groups, with seed 910002 at a45c3773. It was not tried on real processes.
- **How it showed.** The sender refused producers without bookmarks, although there had been no second sender. Nothing is lost, and `--allow-plain-clients` ends it.
- **Cause.** The receiver group's folders went back in the moment between its first label and the stream's first session. A sender that has had no session, beside a receiver that has forgotten something, cannot rule out a predecessor.
- **Why it stays.** The labels show no session, and the sender could go by that. But so do those of a new site that had taken an earlier sender's checkpoint, and that sender may still be giving out counts.
  The needless demand takes a restore within the stream's first second, and a missing one can lose messages. So that was not built.
- **Test.** `a_lone_senders_first_session_with_a_restored_group_demands_no_bookmarks` in `testing/trial/tests/groups/anchors.rs` is expected to fail.

## Another way to it

In seed 8589934773 of the groups' trial, both groups run on wrong folders at once, and then get their own back. The sender's log is empty, so it does not show under which roster the last session was,
and the receiver's word does not count, since it has forgotten too. The demand goes into the labels, and stays.

**A fix left to try.** The sender's furthest label names its roster. If that is the present one, nobody has been replaced since, and any earlier demand is in the label. It needs a long run of seeds with twins first, since a missing demand can lose messages.
