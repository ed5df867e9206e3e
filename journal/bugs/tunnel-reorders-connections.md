# A tunnel reordered the commands of successive connections

**Found** by an independent test of the connectors. After an outage of 2 s, the commands came as 0 1 2 3 9 4 5 6 7 8.

**Cause.** Each connection had a task, which looked the target up and connected by itself.

**Fix.** One task serves all sockets, in the order of the kernel's news. The far tunnel connects one at a time, and what came after an opening waits for it, for 200 ms at most.
A caller beyond the 256 places waits while one is ending, since a program that writes and closes never sees a reset.

**Cost.** A target gets one new connection in each of its round trips.

**Tests.** `test_commands_on_successive_connections_keep_their_order_through_an_outage`, and `test_seeded_stories`, which pairs its programs by their order.
