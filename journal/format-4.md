# Format 4: one change for lone ends, groups and message attributes

**Summary.** Three pieces of work change what is stored: the anchor's ring, groups, and each message's time, deadline, key and
headers. Every stored format must open for ever, so they share one. This entry fixes what each may assume of the others.
[The stream layer](../crates/stream/FORMATS.md) has the bytes of the parts that are built.

## The options

| option | cost |
|---|---|
| A format for each feature, as it arrives | three migrations and three sets of fixtures, kept for ever |
| Rewrite the log at the upgrade | digests cover a batch's bytes, so every receipt and reader's mark would be void |
| **One format whose parts are additive** | the decoder of batches reads old and new runs side by side, as it does already |

## Stored

| part | decision |
|---|---|
| Folder | `format-4` is written last, once the anchor and its ring are whole. One module reads formats 1 to 3, and nothing else knows of them |
| Segments | unchanged |
| Registers | a later feature adds a register of its own. Its absence must mean "never used", and only a listing that succeeded shows absence |
| Lone end | a data folder and an anchor. The sender's anchor has a ring of the unsaved batches. Each anchor names the key that it serves |
| Member | a data folder with a `raft` register, and no anchor. The term's upper 32 bits are the incarnation |
| Batch | everything new is under the digest: the time of acceptance in Unix microseconds, and for each message an optional absolute deadline, key and headers. A message without them pays nothing. A batch can close intake, for a reversal. Old batches have no time |
| Producer's checksum | unchanged for a message without attributes, so bookmarks stay valid. It covers all attributes but the deadline, and not the time of acceptance, since a resend cannot repeat those |
| Checkpoint | gains a trailing section of tagged fields, left out while it is empty. The direction of the stream is the first |
| Leases | nothing, as it [turned out](control-room.md). A token is the generation and the term of the grant, followed by a counter |

## What building the batch changed

- **The time is a sign between runs,** of 13 bytes, and is repeated only once the clock has moved a millisecond. One time for each batch would be wrong by as long as the disk stalls.
  One for each request would add a third to a short command.
- **Attributes also have the producer's own time, and tell a null payload, key or header from an empty one.** Kafka's records need both, and its headers may repeat.
- **With attributes the checksum's key comes from SHA-512.** Under SHA-256 a plain payload could be made to equal any encoding of attributes.

Two parts are fixed and not built ([an evacuation needs neither](control-room.md#evacuation)), since code that read them without obeying them would be worse than none. The decoders refuse both.

| part | bytes |
|---|---|
| closing the intake | a sign of kind 2^30 + 1, whose value counts the stream's reversals. It ends a batch. Records are found by position, so that batch has a message, which tells readers of the reversal |
| the checkpoint's fields | after the counts, to the end: tag `u16`, length `u32`, value, in order of tag. Tag 1 has that count of reversals `u64` |

Before a version first stores either, it creates an empty file `format-4-reversal`. This one refuses a folder with a `format-` name that it does not know, and so does not call it damaged.

## On the wire

Nothing is kept for talking to 5d7c667: that upgrade is one short stop.

| part | decision |
|---|---|
| Names | the top byte of `NodeId` is the seat, so `sender` is seat 0 and stored certificates and receipts stay valid. Certificates, handshakes and packet origins name the member. Topologies and routes name the end |
| Charters | those that are installed go on being read. One with seats has a tag of its own |
| Links | the caller's TLS hello names its versions, lowest to highest, and the callee picks one. A greeting frame would be heard only after the first packets had left. A frame of an unknown kind is skipped, and counted as chatter |
| Membership | root-signed blocks of at most 4 KiB, whose entries carry a length |

## The API only gains fields

| message | fields |
|---|---|
| `SubmitRequest` | 5: attributes, none or one for each payload; 6: the seq from which positions are wanted |
| `SubmitResponse` | 7: the positions of newly saved messages, as runs |
| `Message` | 6: time of acceptance; 7: attributes |
| `ReadRequest` | 6: heartbeats wanted; 7: exclusive; 8: the token that the caller holds |
| `ReadResponse` | 2: heartbeat; 3: fencing token; 4: where the read begins |
| `ConfirmRequest` | 4: fencing token |
