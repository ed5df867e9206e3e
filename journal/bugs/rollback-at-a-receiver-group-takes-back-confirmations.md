# A rollback at a restored receiver group took back confirmations

- **Found by** reading [the fix for a single receiver](old-rollback-is-announced-again.md), and shown in simulation.
- **How it showed.** Both groups were restored, the stop was overruled and the name was reset. Two commands that were confirmed, and that the rollback kept, were delivered again. There were two ways.
- **Cause.** A group keeps its records in its data folders, so confirmations since the backup are gone. It is also not told where a second rollback begins, and sets its records back to the first.
  Either way it refuses a reader that could repeat them. But the rollback's refusal hid that one, and one reset ended both.
- **Fix.** A reset gives up lost confirmations only if the name has no other refusal. Otherwise it names the positions in doubt, and a reader that would get them stays refused. A gateway whose store is past them goes on.
  Whatever a rollback takes off a confirmation, among positions that the stream still has, counts as lost too. So does an earlier loss, which a rollback used to wipe.
- **Not chosen.** Telling a restored group where the second rollback begins is safe only if its records are from after the first, or a gateway would skip commands. Nothing can bring back the confirmations since the backup.
- **Tests.** `a_standby_repeats_nothing_after_a_second_rollback` and the next, in `testing/trial/tests/groups/anchors.rs`, failed without the fix. They [replace](../changed-tests/rollback-and-reset.md) two expected failures.
  `the_reset_after_a_rollback_has_no_lost_confirmation_repeated` in `crates/scree/tests/plain/gateways.rs` plays the procedure on real processes.
- **A third way** showed in a sweep of 2,868 simulated restores, each with a kill of one end at another moment of the handshake. In 56 a standby repeated a command after the reset: the receiver's machines were restored whole,
  and the sender had anchored the rollback alone, which wiped the only sign of that restore. Such a receiver now counts as having forgotten. `a_restored_receiver_that_crashes_within_a_rollback_repeats_nothing` failed without that.
  No case of the sweep missed a rollback, invented one or got stuck.
- **Cost.** A second `scree reset-reader`, and a field in its answer.
- **Limit.** A reset that is repeated because its answer was lost counts as the second. Its answer names the positions that it gives up.
