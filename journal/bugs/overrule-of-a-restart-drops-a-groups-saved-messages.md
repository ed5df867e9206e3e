# The order for a restart gave up a group's saved messages

**Found by** an independent test of the operator's tools.

**How it showed.** A sender group's data folders were restored, and the receiver's site was lost or put back. The stop said only that nobody could tell where the stream had ended.
Its overrule gave up three saved messages, and the status then said that they had never been saved.

**Cause.** A sender's label has what was accepted, and not what was saved. What the log lacked of it counted as merely accepted.

**Fix.** Unless the receiver can be believed, all of that counts as saved. The stop and the rollback then name it so.

**Test.** `what_only_a_senders_labels_have_seen_counts_as_saved...` in `testing/trial/tests/groups/anchors.rs` failed without the fix.

**Cost.** Beside a receiver that has only restarted, messages that never were saved are named as `rolled_back` too.
