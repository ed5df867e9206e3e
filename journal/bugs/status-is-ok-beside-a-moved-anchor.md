# The status was 0 just after an anchor's folder was moved away

**Found by** an independent test of the operator's tools.

**How it showed.** The status was good before the anchor had been written again. A crash just then needed an overrule.

**Cause.** Only the next tending put it back, and the status did not wait for that.

**Fix.** The probe that each fresh status waits for puts it back first.

**Test.** `a_good_status_means_that_an_anchor_which_was_moved_away_is_back` in `crates/scree/tests/plain/anchor.rs` failed without the fix.

**Cost.** Each such probe looks for about ten files.
