# The heartbeats of `scree read --json` had no time

- **Found by** an independent test of the clients.
- **How it showed.** A slow consumer read `sender_alive: true` 11 s after the sender was killed.
- **Cause.** The line waited in the pipe behind messages, and did not say when it was true.
- **Fix.** It has `sent_unix_us`, as a plain gRPC reader's does, and the consumer has to judge by that. The line itself can still wait: no writer knows when a program takes it from its own buffer.
- **Test.** `heartbeats_tell_a_dead_sender_from_a_quiet_one` in `plain/gateways.rs`.
- **Cost.** One field.

[A later fix](lines-go-stale-in-a-pipe.md) keeps them from piling up in the pipe.
