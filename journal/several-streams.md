# Several streams over one mesh

No result could come back, and a command waited behind everything: 17 to 29 s beside a file of 50 MB on a line of 20 Mbit/s.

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

## The daemon

Each stream gets a copy of the config with its own folders, so the code that opens and watches `main` serves it unchanged.

A first version was held back, because a status of 0 did not mean that any disk may go: a site whose config left out a stream knew nothing of it, and
called itself well while the far site had that stream's only copy.

**Each site says how many streams it knows of.** If the numbers are equal, and each of this site's streams is well, the sites know the same ones.

| Option | Why not |
|---|---|
| Count the frames of unknown streams | Their absence proves nothing. They come every 500 ms at best, and a status is asked for right after a start |
| A question and an answer, as items | Every fresh status would wake the receiver's router, in meshes with `main` alone too. A drain asks no fresh status |
| `main`'s answer waits for a round trip in each other stream | Twice the wait, and no status for `main` alone |
| A byte before `main`'s status | Built. The longest status has exactly the 544 bytes that relays allow |
| **Seven spare bits of its first byte** | Chosen. With `main` alone nothing changes on the wire, and the count arrives with the very answer that it qualifies |

**A stream's folders lie inside `main`'s,** as `stream-NAME` in the data folder and in the anchor. The first version had them beside `main`'s, where the
systemd unit cannot write, and where "replace the disk", "restore the backup" and the lab's faults missed them. Inside, each such step covers all
streams. The folders are also the site's memory: one that the config does not name is a finding, even if both configs leave it out. They are made
empty if the config puts the stream on another volume.

**Each stream opens on its own thread, and tries again.** A start waits 500 ms for the first tries. One that is not open answers `UNAVAILABLE`.

**Only `main`'s dismissal fences the site.** The first version left the mesh when any stream was dismissed. But a stream whose anchor alone is lost is
dismissed too, and took `main` down with it. A twin can take a further stream only after its `main` has joined the far site, which the first
machine's `main` then hears. The other streams are then retired, which also ends their counts and reads.

**Each stream has its own order to drain,** in its own anchor. A site's drain gives it to all that it sends.

**A full disk.** All streams share one volume unless the config says otherwise, and `keep_bytes` may be left out.

| Option | Why not |
|---|---|
| Require `keep_bytes`, and add them up | The quick start and the lab have none, and an unconfirmed reader lifts the limit |
| A fixed floor under all further streams | They then all stop together, the commands with the telemetry |
| Close the intake when a probe finds little room | The receiver has no intake, and the stream's own handling of a full disk would go unused |
| **A floor for each, of `main`'s claim and a 15th of its own size** | Chosen. It needs no stream to know another's size, and is the rule of the clients' quotas |

The floor is a layer under the stream's log that refuses growth with `StorageFull`, and lets the small files through. On a real volume of 400 MB, with
`main` to keep 100 and a window of 16, a greedy stream stopped at 267 MB (269 with the volume at the sender). A third stream then saved 8 MB, and
`main` 400. The first rule kept `main`'s margin free even once `main` had grown into it, which would have stopped the third stream then.
An independent test found the same of `main`'s ring: once that had grown to 20 MB, a stream of 3 MB stopped beside the greedy one. Only what the ring has yet to take counts now.

**The clients' memory** is shared by the same quotas as between certificates, with the streams as holders: calls, reads and large batches. Fixed eighths
would have cut `main`'s 16,000 producers to 2,000. Connections and unread frames belong to no stream, and stay shared. The two semaphores for reading
the log were the process's, so one hung disk would have held every stream's readers. Each stream has its own.

**A status frame's digest has a key.** A site that is resumed from a snapshot of its memory can send other data at the same offsets, and relays could then
shift the items' bounds so that a producer's payload passes for a status. The ends' agreed secret was the first idea. But there are up to four during a
rotation, and a status that is only repeated would keep the digest of a retired one. So the key is drawn with the stream, and lies in its `.stream` file.
It is never changed: whoever has robbed an endpoint keeps it, and still needs such a snapshot, a producer and relays.

## What is next

1. **Commands beside bulk** have [an entry of their own](paced-bulk.md). The full rate and the cost of idle streams miss their targets.
2. Groups, and a site without `main`, have [theirs](streams-in-groups.md).
