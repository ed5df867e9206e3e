# The true folders stop after the receiver's anchor has failed (open)

- **Found by** the trial of groups, with seed 920257. It was not tried on real processes.
- **How it showed.** The stream stopped as `Unvouched` with each true folder back. Nothing is lost, and an overrule ends it.
- **Cause.** The receiver's anchor failed through three sessions, while the sender group ran on older folders. The two anchors then have one generation and different ends, as if one had been put back.
- **Fix.** None was built.
- **Test.** `the_true_folders_go_on_although_the_receivers_anchor_has_failed_meanwhile` in `testing/trial/tests/groups/seeds.rs` is expected to fail. A change that draws the seed anew can hide the bug.
