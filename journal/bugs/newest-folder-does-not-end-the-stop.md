# The newest folder did not end the stop beside a group

**Found by** an independent test of the operator's tools.

**How it showed.** Both ends were restored, and the single receiver's newest folder was put back. The ends stopped again,
and asked for an anchor that nobody had touched.

**Cause.** The restored group counted as an anchor that had been put back, and the receiver had restarted, so nobody could
tell where the stream had ended.

**Fix.** [The members' anchors](../members-anchors.md) tell.

**Test.** `both_ends_stop_until_the_newest_folders_of_either_are_back`, in `testing/trial/tests/groups/anchors.rs`.
