# Several streams over one mesh

No result could come back, and a command waited behind everything: 17 to 29 s beside a file of 50 MB on a line of 20 Mbit/s. This entry covers the
foundations. They run in the simulator. **The daemon still hosts `main` alone, and no user can declare a stream yet.**

## The design

Each site keeps one process, one key, one set of links and one router, and hosts up to eight of today's senders and receivers. The mesh already
routes both ways, and relays see only ciphertext, so no relay changes. Two other designs were weighed on paper, and not built. Independent pairs of
endpoints need new origins at every relay, and compete blindly for the line. Lanes in one log have one order, one direction and one window.

## Decisions

**A role is no site.** `Role` replaces `NodeId::SENDER` wherever the stream crate meant the part that an end plays. The site matters in three
checks, which all read the declaration in `Settings`: whose key may play the role, whose roster a member's folder has, and who signs receipts. The
checks were not relaxed to "any endpoint", since a sending site could then sign its own receipts. `Machine::END` remains as the role's site in `main`.

The first split of a lone end's start asked for the log's reach after the receiver had hidden what follows a gap, and not before. The simulated
chaos passed all the same, and four of the recovery stories caught it.

**A declared id begins with `declared`.** `main` has no declaration, so with only the root key nothing would tell its receipts from those of another
stream that the same site receives. Appending the declaration is not enough, since anybody can cut it off. A second signature tag would have changed
the receiver. With the mark, the signed id itself says that it is not `main`'s, and a start refuses swapped folders and anchors in both directions. An
existing `main` has the mark with a chance of 2^-64.

**`main`'s items have no header.** Many simulated tests hold only by their draw, and 33 more bytes would have drawn them all anew. An item of `main`
begins with a random session of 16 bytes, so a fixed mark of that length tells the frames apart. The notes about exclusions had a mark of their own,
and are now a kind of frame.

**Fairness is in the outbox.** A queue above it would have to hold data back, and the routers search only as hard as they are offered data. So each
stream has two *flows*, one for its backfills and one for the rest. The flows of a lane take turns by bytes at the moment when packets are cut, also
among the bulk that a recall holds back. A bulk stream that is being backfilled therefore has two shares of the bulk lane.

**A clear gives the other flows new places.** The run of bytes cannot get shorter or have holes, since the fallback modes measure progress against its
end. So a clear abandons the run and queues the rest again, as the withdrawal of backfills already did. What the others had under way comes twice, and
their machines drop it. A clear of flows that have no items does nothing.

**Further streams' statuses are items at the head of their own flow.** Strict priority for all statuses was the first idea. It was dropped unbuilt: a
receiver's status changes with each commit, so three of them could fill a narrow way back. At the head of its flow a status passes its own stream's
items, and costs only that stream's share. The newest replaces one that has not left, padded if it is shorter. The mesh endpoint repeats them every
500 ms and keeps its router awake for them, so the carrier needs no timer, and a `Port` no state. A status has a digest, since unlike `main`'s it can
span packets.

## What was measured

All of it is simulated.

| What | Result |
|---|---|
| `main` alone, before and after: three workloads with lost disks, links that narrow to 1 Mbit/s, and groups, on three seeds each | The same history digest and number of frames in all nine |
| `scree-sim chaos --three-streams` | 300 storms on 150 seeds, half with aimed attacks: none failed. The slowest ended 8.9 s after it had a path |
| `scree-sim chaos --reversed`, single ends and groups of three | 100 and 80 storms: none failed. Seed 22 with aimed attacks took 47 and 51 s of the 60 allowed |

Commands went on `main` at 100 a second, on a calm mesh of 12 relays, for 15 s on three seeds. Two bulk streams were offered 2.6 times the line.

| The sender's line | Commands' p99 alone | Beside bulk | Each bulk stream |
|---|---|---|---|
| 20 Mbit/s | 17 to 19 ms | 416 to 467 ms | 6.7 to 6.8 Mbit/s |
| 100 Mbit/s | 16 to 18 ms | 248 to 336 ms | 42 to 43 Mbit/s |

No packet went in the scheduled mode. **The target of 100 ms above the p99 alone is missed.** The likely cause, which was not traced, is that bulk
that has left keeps its place: the line lost 1 to 2% of the packets, and one run of bytes is delivered in order.

## The daemon, on the branch `streams-wip`

That branch hosts several streams between single ends: `streams` in `topology.json`, `[endpoint.streams.NAME]`, the field `stream` and its echo,
`scree receipt verify --stream`, a status and a drain that cover every stream that the site hosts, and a fence that closes every intake. Each stream
gets a copy of the config with its own folders, so the code that opens and watches `main` serves it unchanged. Groups and TLS are refused.

On real processes, an independent check found the API's refusals right. Four streams kept their messages through corrupt relays, kills and pauses on one
seed, but the lab's power cuts and empty disks reached only `main`'s folders. Beside a burst on a shared line of 20 Mbit/s, commands had a p99 of 1,243
and 436 ms in two tries, against 164 and 126 alone. With the burst going the other way it was 145 against 126.

It is not merged, since a status of 0 does not yet mean that any disk may go. **A site whose config leaves out a stream knows nothing of it,** and calls
itself well while the far end has that stream's only copy. `backup`, `reinstate`, `salvage` and `check` see only `main` too.

## What is next

1. **Finish single ends.** Have each site report the streams that it hears of and does not host (`Carrier::strays` counts their frames). Give the
   commands, both libraries, the metrics, the page, the rights, Kafka and the lab's disk faults a stream, and generate the Python messages again. One
   stream's unreadable folder must not keep `main` from starting, nor its growth fill `main`'s disk, and neither has a test. Only `main` gets the
   farewell at a stop, and the checks of the anchor's room go by the site and not by the role. Nothing adds a stream to a mesh that exists.
2. **Commands beside bulk.** Bound the bulk that has left by what the path delivers in a round trip, or deliver the lanes apart. Then measure the
   fallback modes, the cost of idle streams, and the full rate.
3. **Groups.** The carrier ignores a further stream's `Lead`, and a follower's mesh endpoint would keep such a stream's items. Decide how all streams
   get one leader, and bind each connection between members to its stream's id.
4. **Evidence on the way back.** Only the site `sender` audits, and `mode/absence.rs` expects only that site to miss the other.
5. **A site that is resumed from a snapshot of its memory** can send other data at the same offsets. An item of a stream is tied to its secret session,
   but a status frame is not. If relays shift the items' bounds, a producer's payload could pass for one. Key the digest with the ends' shared secret.
6. A new root key must sign the declarations again. The stops' texts say "sender" for the role. Then tunnels.
