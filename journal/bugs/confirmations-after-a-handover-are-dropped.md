# Refused confirmations passed for successful

- **Found by** an independent test of the clients.
- **How it showed.** After a handover, a standby repeated 28 of 30 commands whose `confirm` had returned. `scree confirm` dropped its lines.
- **Cause.** A failover voided the token, and the clients swallowed `ABORTED`.
- **Fix.** An undisplaced holder's tokens stay good, and a refusal is an error. See [the design](../durable-confirmations.md).
- **Test.** `tests/test_handovers.py::test_only_the_last_holder_keeps_its_place_through_a_restart`, `tests/test_control_room.py::test_a_displaced_readers_confirmation_fails_and_it_gets_the_message_again`
- **Cost.** Programs should handle `Displaced`.
