# Durable confirmations and lease holders

**The problem.** Independent tests showed gateways that skipped over 500 of 2,501 commands after two planned handovers, and standbys
that repeated commands whose `Confirm` had succeeded. The receiver stored nothing about leases, and answered `Confirm` from memory.
`from_position` meant both "received" and "carried out".

**The design.** One record for each name, in the anchor or as a note of the group, has the confirmation and the first token of the last
holder. A grant to a new holder and a `Confirm` are answered once it is synced. All later tokens are that holder's, so a failover gives a
higher token without a sync, and the earlier ones stay good. Anybody else starts after `max(confirmed, done_through)`.

| Option | Why not |
|---|---|
| Rewind at every new token | A lone gateway would repeat commands at each restart of the receiver. |
| Wait for the sender's copy | A round trip of the mesh for each confirmation, and none while the sender is away. |
| Accept a displaced holder's confirmation | It may cover commands that the plant has fenced. |
| Refuse every caller that is ahead and lacks `done_through` | It would stop every plain client after an outage. The record instead has the positions that a displaced holder may have had, and only a claim among those is refused. |
| Refuse every exclusive reader after a lost site | One that starts beyond the stream's end at that time can repeat nothing, and goes on. |
| End `scree confirm` at the first refused line | Its pipeline would stand by with nobody to confirm. It names the line, goes on, and fails at the end. |

**What failed.** The first version deadlocked a group with full disks: 4 of 90,000 commands in 60 s. A note waits behind batches that
find no room. Those are written into the members' reserves, but the leader then proposed more, until the reserves were gone. Now it has
at most three segments under way, and proposes no batch while no majority has its reserve (`seated/headroom.rs`). One request that is
larger than five segments can still exceed the reserve, which takes `segment_bytes` under 1 MiB.

**Heartbeats** are asked for with `Poll` on a second connection, and aged by the time since the question. The server cannot do that for
a client, since the queues are in proxies and in the client.

**The cost.** Each `Confirm` that raises the position takes two syncs of the anchor, which take turns with the stream's commits, or one
note in a group. On tmpfs the manual's gateway confirmed 10,000 commands one by one in 17 s; real disks were not measured. A reader that
confirms has a second connection. After a rollback or a lost site, an operator must reset exclusive names.

**What no client can prevent.** A holder that freezes between its check of the lease and its act wakes up beside its successor. Only the
plant can refuse that, by the token. A kill can cut `scree read`'s write to a file or socket anywhere, since the kernel makes only a pipe's
whole. The newline is the frame, and the manual says to act on no line without it. A line can also go stale while it waits in a pipe,
so a slow consumer has to judge the deadline that `--json` prints.
