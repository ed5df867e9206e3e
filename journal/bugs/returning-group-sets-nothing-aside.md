# A returning sender group set nothing aside

**Found** by an independent test of the operator's tools. A sender group had accepted six messages in an outage, started on empty mount points, and went on. When its volumes came back,
the status was 0, `scree salvage` said that no message may be unsaved, and pruning took the last copy. A lost site that returned did the same.

**Cause.** A member that adopts the receiver's checkpoint cuts its log only beyond that position. Its own batches before that stayed as dead log. A single sender cuts from its own last saved position.

**Fix.** Before a sender's member stores a snapshot of another history, it copies the batches that the writer epochs contradict to a `contradicted` file.

| Option | Verdict |
|---|---|
| Cut from the old snapshot on | The batches lead to the adoption, so a crash in between would lose the log. They can also be the last copy of saved messages. |
| A `doubtful` copy of all | The tending would find the dead batches in the log, and delete the copy. |
| **A `contradicted` copy of those that are seen to differ** | Only a salvage or an operator ends it, and a true history raises no warning. |

**Cost.** An adoption reads the member's unsaved batches once more, and needs room for those that it gives up.

**Test.** `what_a_returning_group_has_accepted_is_kept_and_gets_in`. The same step precedes a leader's snapshot, which no test reaches with such batches.
