# A standby's pipeline lost its `scree confirm`

- **Found by** an independent test of the clients.
- **How it showed.** Its opening line had no token and was refused, so the pipeline died at its first command.
- **Cause.** No confirmation without a token passed while a lease ran.
- **Fix.** `done_earlier` marks what a program had done before it began, and needs no token.
- **Test.** `tests/test_handovers.py::test_a_standby_may_confirm_what_it_had_done_before_it_began`
- **Cost.** One field.
