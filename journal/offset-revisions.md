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

- A commit takes the mesh's round trip, and one small commit at the sender. One revision is under way at a time, and covers all groups.
- While the sender is away, a group can neither commit nor learn its offset. Its members go on fetching.
- A sender that has lost its anchor, or all of its group's disks, is given the revision again in its first session.

The mark `kafka-groups.old`, the register's discarding and the receiver's signs of a setback are gone.

## Why confirmations do not wait too

A standby can repeat commands whose confirmation had yet to reach the sender. Holding back the answer to `Confirm` would not spare one of them: the command is done before it is confirmed, and only a consumer that waits
for each answer would gain, at 25 commands a second. Leases are also renewed by `Confirm`, and must outlast the sender's absence.
