# A mesh that carries bytes, under a stream that trusts nothing

**In short.** We had to decide where the line runs between the code that keeps the promises and the code that finds
routes. The routing layer, the *mesh*, offers only a run of bytes from one endpoint to the other, and the *stream* layer
above it trusts none of that. So routing can be rewritten without touching safety. [The glossary](glossary.md)
explains the terms.

**Problem.** Safety has to hold with every relay corrupt. *Refill*, by which an endpoint that has lost its disk gets the
past from the other, has to be defended in both directions. And the routing was bound to be rewritten many times. If
routing and recovery shared state, each change to one would need the other proved again.

**Options.** These were weighed on paper, not built. A *flood* is the last resort, a packet that every relay passes to
its neighbours. A *life* is one run of a process, and a *status* a short value of which only the newest matters.

| option | against it |
|---|---|
| Packets are batches of messages, and the stream resends them | A flood of the oldest packet can be 64 KiB on each of 19,000 link directions. A packet cannot shrink for a narrow link. Refill needs a second copy of the resend logic. |
| The mesh carries unordered datagrams | The same sizes, and the stream has to know about lanes to resend well. |
| The mesh carries a run of bytes between two lives, plus one newest-only status | Reordering is done twice in principle, since the stream must stay safe without it. |

**Choice.** The third. Bytes can be cut anywhere, so a flood carries 1,200 bytes whatever the messages' size, and a 1
Mbit/s link gets 4 KiB packets. Both endpoints run the same code, `Port`. Refill therefore has no routing code of its
own, and under the main attack (`corvane`) it reached 39 and 85 MB/s in its two directions.

**Tickets.** The receiving end keeps a buffer for each life of the sending end, in which it puts the bytes in order.
With a plain least-recently-used table, relays that replay packets of old lives could evict the live buffer for ever. So
a life gets a buffer only by echoing a random *ticket*, which changes with each admission. No replayed packet can know
it. It costs one round trip after a restart.

**Receipts ride on acknowledgements.** An acknowledgement waits up to 2 ms for the receiver's sync, so that the signed
receipt can go back in the same message. On `calm` the median wait is the round trip plus 6 to 13 ms, depending on the
machine.
