# A front end for Kafka's clients

**Summary.** It runs in the endpoint's process, as a client of the gRPC API. A Kafka producer is a dated name, so the stream itself tells a retry from news, and the
front end stores nothing for it. Consumer groups are a small table beside the anchor, or on a majority of a group. Where that may be old, groups are refused.

## Where it runs

| option | for | against |
|---|---|---|
| a process of its own | a bug there cannot end the endpoint | it needs a certificate with every right, and its own copy of the rights, revocation, reloads and quotas. The API does not say who leads |
| calling the sessions directly | saves encoding each record | a second way in, beside the one that the attacks on the API have covered |
| **in the process, with a gRPC connection in memory for each Kafka connection** | the door, the rights and the budgets apply unchanged | a panic ends the endpoint, so the decoder is fuzzed |

Only the third was built. With batches of 3,000 records of 1 KB, its thread took 4 µs a record (`perf`, a crowded machine). About half of that is the sender's own hashing, which gRPC's clients pay too.

Four things come from the endpoint and not through the API: who leads, gossip between members, the first kept position without a round trip to the sender, and that the disks have gone back.

`kafka-protocol` decodes twelve calls and encodes all thirteen. With only its `broker` feature, it and the four decompressors take about 55 s of one core to build. Record batches and
the Produce request are parsed here, since the library merges repeated headers and limits neither decompression nor the number of topics.

## Producing

- **One batch is one request.** Kafka's answer has only the first offset, so another producer's messages must not get in between. That ruled out the Rust `Producer`, which cuts requests at 16 KiB.
  The sender already takes a request whole or not at all, also across a crash.
- **Each new call starts from a bookmark without a checksum.** The sender looks that up, compares the repeats, and gives their positions. There is no cache of the last five batches, so
  a retry after a lost disk takes the same path as any other.
- **An id is the Unix second and a counter that starts at random.** Nothing is stored, so nothing can be lost.
- **The wrap.** A sequence number stands for the nearest count that fits it.
- **A raised epoch is refused.** After its delivery timeout librdkafka renumbers records that the stream may have. I thought of allowing it on a connection where all was acknowledged, so that one oversized record would
  not end a producer. But an answer that was written need not have been read in time.
- **A gap is never `OUT_OF_ORDER_SEQUENCE_NUMBER`.** The front end cannot tell a true gap from a request that has overtaken a retry, and clients renumber at that error.

My first version failed every batch under way when one was larger than the window. That told a client "too large" of records that were then saved.

## Consumer groups

| where offsets are kept | why not |
|---|---|
| a named reader's confirmation | a crash may forget it, it cannot go back, and each name must be in the config |
| the stream itself | that would need the sender, and a right to submit |
| a note in the group's log | the stream's core and its format would learn of Kafka |
| **a register beside the anchor; in a group, one that the front ends copy to a majority** | chosen |

The register borrows the group's terms and leader. A member that has restarted counts for a new leader only once a serving leader has brought it up to date, as in Raft here. A simulation of 200 seeds checks that under elections and emptied disks.
Members are stored too, as Kafka does. Otherwise each crash of the receiver would force a rebalance, and so a replay from the last commit.

**An absent offset is ambiguous.** It may be a new group, or a lost disk, and a client starts from an end in both cases. So the table says whether it is complete, which it is only if it began with an empty stream or an operator says so.
Judging by whether the data folder is new would fail where an operator copies what `scree init` wrote to a new machine.

**An old table looks like a current one.** Only the sender can tell, and the receiver now passes that on. I first looked for it where a session is anchored. That works for a lone receiver, and failed for a group in two attempts:
by then it has adopted the sender's checkpoint, in an earlier term. The adoption itself is the sign, and the member that saw it empties the register under its own term.

What is left: a site that is put back is not noticed if the stream has not grown since the backup, or if the receiver dies within about 100 ms of noticing. Its groups then go on from the backup's offsets, and one that is newer than the backup starts as a new one.

A Fetch names no group, so pruning that overtakes a live member would have it reset by itself. While any group with members is in that state, a pruned offset gets an error at which no client resets.

## Speed

`bench/kafka` measures it.
