# A standby died on the loss of messages that were long confirmed

- **Found by** an independent test of the clients.
- **How it showed.** An old file rotted. At its takeover, the standby whose mark lay there got `DATA_LOSS`.
- **Cause.** A read that begins after the confirmation waived its own mark only if that was pruned when the lease came.
- **Fix.** It also does if the mark turns out to be lost or pruned when it is checked.
- **Test.** `test_a_standby_needs_nothing_that_was_confirmed_and_then_lost` in `tests/test_handovers.py`.
- **Cost.** None. After a rollback the name is refused whatever its mark.
