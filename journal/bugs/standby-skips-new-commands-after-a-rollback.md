# A standby skipped new commands after a rollback

- **Found by** an independent test of the clients.
- **How it showed.** It took 50 of 60 new commands for done, since the shared store was at their positions.
- **Cause.** Only the standby's own mark was checked, which was from before the fork.
- **Fix.** A rollback marks every name, and exclusive reads are refused until it is reset. See [the design](../durable-confirmations.md).
- **Test.** `tests/test_handovers.py::test_a_standby_is_refused_after_a_rollback_until_the_name_is_reset`
- **Cost.** A reset after each rollback.
