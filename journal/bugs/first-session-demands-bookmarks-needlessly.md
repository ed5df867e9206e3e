# A sender demands bookmarks needlessly after its first session (open)

- **Found by** the trial of groups, with seed 910002. It was not tried on real processes.
- **How it showed.** The sender refused producers without bookmarks, although there had been no second sender. Nothing is lost.
- **Cause.** By its report, a single sender's first session met a receiver group whose log was already older than its labels. That was not traced further.
- **Fix.** None was built.
- **Test.** `a_lone_senders_first_session_with_a_restored_group_demands_no_bookmarks` in `testing/trial/tests/groups/seeds.rs` is expected to fail. A change that draws the seed anew can hide the bug.
