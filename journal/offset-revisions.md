# The sender keeps the revision of the consumer groups' offsets

**Summary.** A Kafka commit is acknowledged, and an offset told, only once the sender has synced the table's revision. A table with a lower revision than the sender's is dropped, and
its groups are refused. So no restore of the receiver's site can bring back an old offset, at any timing. The price is a round trip for each commit, and none while the sender is away.

## The problem

The receiver inferred from its sessions that its site had gone back. That missed a backup of the present session with nothing saved since. It also missed restarts that followed each other within 0.4 s, since a session
counts against an anchor only once it is confirmed. Both have one cause: an answer left the site while nothing outside it knew. No inference can mend that, since the restored site equals one that never gave the answer.

## The options

Only the last was built.

| option | verdict |
|---|---|
| Send a count along with [the confirmations](bugs/w18-standby-repeats.md), without waiting | It narrows the gap to a round trip, or to the sender's absence, and leaves it open |
| Wait, with a plain count | A backup can hold a count that never reached the sender, and that a later table has used again |
| Wait, with a random tag that must match | A sender that is put back would have a current table refused |
| Keep the whole table at the sender | A restore would need no operator. But each commit would send up to a megabyte, and the receiver would still need its own copy |
| **Wait, with a revision: stream, generation, term and count** | chosen |

## Why it holds

1. One process gives out all revisions of a generation and a term. Both rise through any restore of the receiver's site, since the sender grants them.
2. That process serves nothing until the sender has said, in its session, which revision it keeps. It drops a table with a lower one.
3. It answers only once the sender keeps a revision of its own, whose table has that answer. After a new session it takes a new revision, since another machine may have had one in between.

So a table that is not below the sender's revision either descends from every answered one, or from a table that was dropped and is marked incomplete.
The revision is sent only once a majority has synced the table, so no crash or failover makes a current table look old.

Asking for an offset takes a revision too. Otherwise a receiver that was displaced while cut off would go on telling old offsets.

## What it costs

- A commit takes the mesh's round trip, and one small commit at each end. One revision is under way at a time, and covers all groups.
- While the sender is away, a group can neither commit nor learn its offset. Its members go on fetching.
- A sender that has lost its anchor, or all of its group's disks, is given the revision again in its first session.

The mark `kafka-groups.old`, the register's discarding and the receiver's signs of a setback are gone.

## What an attack on it found

Somebody who had not written it got five wrong answers from the first version. Four were new.

| case | cause | fix |
|---|---|---|
| The sender pauses for 10 s, and librdkafka commits 10 and then 100. The group is told 10 | After 8 s the first was told to try again, and its retry came last | A commit is applied when it comes, and its answer waits for up to ten minutes |
| A client closes a connection with 200 commits on it, and commits on a new one | Those that lay unread were applied afterwards | Each has a time before which it cannot have come. That stands still for good once reading has been held up. A commit that may be older than the group's last ends its connection |
| The sender's site is emptied while no coordinator serves, and the receiver's is restored later | Only the coordinator gave a new sender the revision | The receiver stores it too, and sends it to any sender that has less |
| The sender's anchor is lost, the receiver is restored, and an operator overrules | Nobody knows the last revision | The sender first stores one that outdates all earlier ones. So such an overrule has groups refused even if their offsets were current |
| `--start-over`, and then the sender's site is emptied | The dropped table passed for that of a new stream | Only a table without a revision can |

I had proved the rule for tables, and not looked at what a long wait does to the order of requests. A client that retries at its own timeout can still reorder its asynchronous commits, as with Kafka.
Damage to both copies of the sender's `revision` counts as the loss of its anchor, until the receiver has been heard.
The tests are in `tests/test_kafka_protocol.py`.

## Why confirmations do not wait too

A standby can repeat commands whose confirmation had yet to reach the sender. Holding back the answer to `Confirm` would not spare one of them: the command is done before it is confirmed, and only a consumer that waits
for each answer would gain, at 25 commands a second. Leases are also renewed by `Confirm`, and must outlast the sender's absence.
