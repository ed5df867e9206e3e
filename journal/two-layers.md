# A mesh that carries bytes, under a stream that trusts nothing

**Problem.** Safety has to hold with every relay corrupt, refill has to be defended in both directions, and the routing
was bound to be rewritten many times. If routing and recovery shared state, each change to one would need the other proved
again.

**Options.** These were weighed on paper, not built.

| option | against it |
|---|---|
| Packets are batches of messages, and the stream resends them | A flood of the oldest packet can be 64 KiB on each of 19,000 link directions. A packet cannot shrink for a narrow link. Refill needs a second copy of the resend logic. |
| The mesh carries unordered datagrams | The same sizes, and the stream has to know about lanes to resend well. |
| The mesh carries a run of bytes between two lives, plus one newest-only status | Reordering is done twice in principle, since the stream must stay safe without it. |

**Choice.** The third. A flood carries 1,200 bytes whatever the messages' size, a 1 Mbit/s link gets 4 KiB packets, and
both endpoints run the same `Port`. Refill under the `corvane` attack reached 39 and 85 MB/s with no routing code of its own.

**Tickets.** The far end keeps a reassembly buffer for each life of the origin. With a plain least-recently-used table,
relays that replay packets of old lives could evict the live buffer for ever. So a life gets a buffer only by echoing a
random ticket that changes with each admission. It costs one round trip after a restart.

**Receipts ride on acknowledgements.** An acknowledgement waits up to 2 ms for the receiver's sync, so one message does for
both. On `calm` the median wait is the round trip plus 6 to 13 ms, depending on the machine.
