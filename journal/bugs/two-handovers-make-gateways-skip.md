# A gateway that got the lease back skipped commands

- **Found by** an independent test of the clients.
- **How it showed.** After two planned handovers, over 500 of 2,501 commands were never carried out. A pause of the holder did the same.
- **Cause.** A returning holder went on after what it had been given, which the plant had fenced. A new leader also took any token on trust.
- **Fix.** The receiver stores the holder. Anybody else starts after what is done. See [the design](../durable-confirmations.md).
- **Test.** `tests/test_handovers.py::test_a_displaced_holder_begins_after_what_is_done_or_is_refused`, `crates/scree/tests/plain/gateways.rs::a_reader_that_gets_the_lease_back_prints_again_what_is_unconfirmed`
- **Cost.** A sync for each takeover.
