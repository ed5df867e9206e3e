# Attacking the sender's fixes

**Summary.** Somebody who wrote none of them tried to break the comparison of repeats, salvage, backups, Kafka's refusals and the asking at each start, on real processes. One loss, two wrong answers and two
smaller faults were found, and are mended. Each came from a case that was played on purpose. The storms found nothing.

## What broke

| Kind | What | Now |
|---|---|---|
| loss | [A salvage passed over a rotten message, and exited with 0](bugs/salvage-passes-over-damage.md) | It names the position, and exits with 1 |
| wrong | [A salvage took another stream's anchor](bugs/salvage-passes-over-damage.md) | It is refused |
| wrong | [A plain call's refused message was called saved, though the stream had another](bugs/refused-messages-are-never-compared.md) | It is compared, or the call ends |
| hole | A mistake elsewhere in `config.toml` kept a revocation in that file from counting. The reload did fail aloud | The list is read from whatever the parser can recover, and only adds |
| status | `scree backup --verify` called a rotten backup whole, since its parity made up for the rot | It names the file, says that all can be restored, and exits with 1 |

## What held

| What was tried | Outcome |
|---|---|
| Four storms of 50 to 70 s, with ends of 1, 3 and 5. Two pairs of plain programs shared a name, and two others resent up to 6,000 back. Nodes were killed, paused and cut off, senders lost their data folders, and the sender kept 200 KB | All 70,348 requests that were called saved were in the stream as sent. No `set_aside` lasted |
| 522 backups of any node during those storms | Each exited with 0, and had all that the node's status had called synced |
| A rollback of both ends, with the abandoned history's `checksums` put back | Its message was never called saved |
| Two salvages at once of 8,588 messages from five producers, through a window of 200, beside a load, with the sender killed each 0.7 s | Each got in once, in order and with its old time |
| A salvage of 150 MB from the anchor or the data folder; with its producer 300,000 ahead; after three of five members were replaced; from folders of 96a3072, 0.4.0 and 0.5.0 | Right |
| Backups during a backfill, and of a member that had lost its folder | They named what they lacked, and exited with 1 |
| One member's backup restored to all three; a backup of a rotten file restored with no other copy left | The stream was whole |
| 72 Kafka groups without a commit, of librdkafka and kafka-python, static or not, with three kinds of `client.id`, across a kill, a restart and a failover | Each went on at or before its start, or was refused |
| 72 kafkajs producers with overlapping sends, across outages of 1 to 12 s, with the receiver unheard for up to 14 s more. 42 more in storms, beside chained ones and 125,500 records of librdkafka | None was reordered, no chained one was fenced, and every offset was true |
| 15 uses of Scree's header names through Kafka | A deadline, or `INVALID_RECORD`. A name with a trailing blank is another name |
| A receiver, single or of three, restored whole eight times in a row beside a thief. Its honest neighbour was up to 2 s late, had called in vain for up to 25 s, or ran 0.4.0 | It stored nothing of the thief's, and had the change within 8 s |
| A revocation beside a missing, wrong or garbled certificate, key, authority, charter, node key or `published` | It counted |

One round of 24 Kafka groups read nothing after the receiver's restart. The likely cause is that the program was swapped for a later build during that round. Two more such rounds did not show it, and one is counted in its place.

## Lesser finds, not mended

- A named pipe in place of a TLS file blocks the reload for good, and with it later revocations. `scree check` hangs too. A mount that hangs should do the same.
- By reading: a salvage does not use a damaged file's parity. While one producer's fate is unknown, as before a sender has heard of Kafka's fences, it submits the others', which can change their order among producers.

## Not tried

Evidence at the receiver was only read, and so were relays that lie about the log. No salvage was run with TLS, on a disk that refuses writes (a full data folder still took it), or to its end from the folders of 1180cf8 and 5d7c667, whose set-up
failed. No power cuts were played, and neither Java, franz-go nor sarama was run.
