# Labels that lag passed for old anchors

**Found by** an independent test of the operator's tools.

**How it showed.** A sender group loses power under load, all its data folders are restored, and the receiver has restarted too. Both ends stopped, and said that an anchor was new or put
back. That was false, and so was the advice to bring back the newest anchor.

**Cause.** A batch leaves once it is committed, and the labels follow, [by 20 ms at most](group-does-not-name-its-last-messages.md). So the receiver can have more than they say, as it would
if they had been restored.

**Why the stop stays.** Restore the sender's site whole, and the receiver's to one message later. The disks then hold what they do after that power cut, but any number of saved messages are
gone. Going on would give their positions to others.

| Option | Verdict |
|---|---|
| Forgive a short lag, or let each label allow for a few more batches | Those two sites would go on without a stop |
| Send a batch only after its label | Every message waits for one more sync |
| Note each batch in the anchors beside its own write | One more sync at each member with each commit of the main job, against a stop that takes three faults and loses nothing. Not built |
| **Say only what is known** | No cost. The stop still needs an operator |

**Fix.** The stop says that an anchor has seen less than there has been, names both causes, and gives the newest data folders as a remedy too.

**Tests.** `labels_that_lag_the_receiver_are_not_said_to_be_old_anchors` in `testing/trial/tests/groups/anchors.rs` tries both remedies. The test after it plays the two restores.
