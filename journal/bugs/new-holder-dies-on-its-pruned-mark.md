# A new holder died on its pruned mark

- **Found by** an independent test of the clients.
- **How it showed.** A standby that had taken over ended with `OUT_OF_RANGE` at its next reconnection.
- **Cause.** Its old mark was waived only if the grant moved it forwards.
- **Fix.** A start right after the confirmation always waives a pruned mark.
- **Test.** `tests/test_obstacles.py::test_a_start_after_the_confirmation_needs_no_pruned_mark`
- **Cost.** None.
