# A restored member warned `set_aside` of messages that had been saved and pruned

**Found by** [a storm](../last-check-0.6.0-storms.md) on real processes.

**How it showed.** A sender's member came back from a backup with unsaved messages. The group had since started cold, and had saved and pruned them. The warning stayed for good, and held up a drain.

**Cause.** The leader's snapshot set those batches aside in doubt. Only the hash chain could clear them, and it had been pruned.

**Fix.** The member's earlier snapshot names the incarnation that wrote them, and the new one lists who wrote each position. An incarnation writes one chain. So if the two agree at a file's end, the stream has had that file,
which counts as superseded.

**Test.** `a_restored_member_reports_nothing_that_the_stream_has_saved_and_pruned` in `testing/trial/tests/groups/salvage.rs`. On real processes the same story gave the warning without the fix, and a good status with it.

**Cost.** Taking a snapshot reads the files that it has set aside in doubt.

**What remains.** They stay reported after a crash between the snapshot and that judgement, if they follow damage, if the stream has forgotten their incarnation, or at a single sender.
