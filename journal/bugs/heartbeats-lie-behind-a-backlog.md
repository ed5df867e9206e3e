# Heartbeats, renewals and confirmations waited behind messages

- **Found by** an independent test of the clients.
- **How it showed.** A dead sender was called alive for 20 s. A consumer deadlocked behind HAProxy, and two gateways starved on a narrow line. `sys.exit` in `on_heartbeat` hung both gateways.
- **Cause.** All shared the read's connection, and the callback ran on its thread.
- **Fix.** They have a connection of their own and deadlines. Heartbeats come from `Poll`, and whatever the callback raises ends the iteration.
- **Test.** `tests/test_handovers.py::test_heartbeats_do_not_wait_behind_messages`, and the next test there
- **Cost.** A second connection.
