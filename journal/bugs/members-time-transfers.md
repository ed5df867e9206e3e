# A member behind a narrow line never caught up

**Found by** an independent test of the groups, in two forms. Reading found three more.

**How it showed.** At 20 Mbit/s a member that had missed 50 MB fell ever further behind, and at 3 Mbit/s an empty one was never refilled.
The line was full all the while.

**Cause.** Time stood in for loss. The leader repeated a probe of 1 MiB with each heartbeat, and had more under way than the transport
queues. A peer's answer was thrown away after 2 s. Likewise a leader resigned if one append took 3 s, a write to a socket could take
only 2 s, and a dial only 250 ms.

**Fix.** A short marker follows the frames on the bulk lane, and nothing is repeated before it has been echoed. A follower that is far
behind has 16 appends under way. A late answer counts and sets the next patience, and a peer sends one answer at a time. A follower
tells the leader while a long frame arrives. Only the kernel's timeout for silence ends a connection, and each eighth dial waits 2 s.

**Tests.** `testing/trial/tests/groups/storage/narrow_lines.rs`. The socket's two timeouts have none: there was no way to delay a SYN.

**Cost.** A marker and its echo each 20 ms under load. Catching up takes 16 MiB a round trip at most. After a partition, one dial in eight
can delay contact by a second.

**Left.** A member never gets beyond snapshots if each takes longer to cross than the stream needs for 64 MiB. With a snapshot of 100 MB,
for a million names, the line must be about twice as wide as the stream.
