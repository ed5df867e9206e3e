# Open: labels that lag pass for old anchors

**Found by** an independent test of the operator's tools.

**How it shows.** A sender group loses power under load, all its data folders are restored, and the receiver has restarted too. Both ends stop, and say that an anchor is new or was put
back. Nothing is lost, and an overrule ends the stop.

**Cause.** A batch leaves once it is committed, and the labels follow. So the receiver can have more than they say, as it would if they had been restored.

**Tried.** The labels [now lag by 20 ms at most, and by one sync on a quiet stream](group-does-not-name-its-last-messages.md). The case that showed it passes.

| Option | Verdict |
|---|---|
| Forgive a short lag | Two sites that were restored whole, moments apart, would go on without a stop |
| Send a batch only after its label | Every message waits for one more sync |
| Note each batch in the anchors beside its own write | It should work, for one more sync with each commit. Not built |

**Test.** `labels_that_lag_the_receiver_do_not_pass_for_old_anchors` in `testing/trial/tests/groups/anchors.rs` is expected to fail.
