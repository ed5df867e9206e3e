# A rollback at a restored receiver group takes back confirmations (open)

- **Found by** reading [the fix for a single receiver](old-rollback-is-announced-again.md). It was shown in simulation, and not on real processes.
- **How it showed.** Both groups were restored, the stop was overruled and the name was reset. Two commands that were confirmed, and that the rollback kept, counted as unconfirmed. There are two ways.
- **Cause of the first.** A restored group counts as having forgotten, so it is not told where a second rollback begins, and sets its records back to the first.
  The copy that pruning goes by makes up for that, but it lags. So it took a backup from the moment of the confirmation: one from a second later lost nothing.
- **Cause of the second.** A group keeps its records in its data folders, so confirmations since the backup are gone, in a first rollback too. The reader is refused, but one reset ends both that refusal and the rollback's.
- **Fix.** None was built. For the first, the sender's status would have to say both that the receiver has forgotten and where this rollback begins. That is safe only if the restored
  records are from after the first rollback, or a gateway would skip commands. For the second, each refusal could take a reset of its own.
- **Test.** `so_does_a_second_rollback` and the test after it, in `testing/trial/tests/groups/anchors.rs`, are expected to fail.
