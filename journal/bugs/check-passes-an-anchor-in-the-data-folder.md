# `scree check` passed an anchor inside the data folder

**Found by** an independent test of the operator's tools.

**How it showed.** `anchor = "data/anchor"` passed. Such an anchor is lost or restored with the data, and so protects nothing.

**Cause.** Each folder was checked by itself.

**Fix.** The check fails. A start goes on, so that an upgrade stops no endpoint for this.

**Test.** `the_anchor_must_not_lie_in_the_data_folder` in `crates/scree/tests/plain/checking.rs` failed without the fix.

**Cost.** None.
