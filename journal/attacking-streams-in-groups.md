# Attacking streams in groups, and the last nine fixes

**The question.** Several streams in groups, the log's signposts, the client threads and [the last nine fixes](the-last-nine.md) had been tested only by their authors.
An independent test read them, and recorded what clients sent and got on real processes. All runs used dev builds on an overloaded host.

## What was found

| Finding | How it showed | Now |
|---|---|---|
| **A lost line.** The second process of `scree read` went by the lines of the last write, even once the program had them | A read ended by SIGTERM, and the next wrote an equal line to the same pipe. The first one's second process ran late and took it. The next read counted it as given, and exited with 0 | Mended: the orders say how many lines are still on offer |
| **A torn line.** It tried each front part of its list until one matched | With `--batch`, the program had read `open` and the `re` of `reopen`. After SIGKILL the rest was taken for the first line | Mended: only the last write can be in doubt |
| **A gap,** by reading | Killed just before it wrote the last of `open`, `shut`, `open`, the read left `shut` alone in the pipe | Mended: of the two accounts, the one that explains more lines counts |
| **A follower's wrong answer** | A member restarted with a config that lacked a stream, and said "this site has no stream". A reader and a tunnel ended for good, while the leader served that stream | Mended: `UNAVAILABLE`, unless it leads and neither its folders nor another member know the name |
| **Relays can hold up a drain** | Each conviction puts off the sender's question by a second, and a drain needs a moment at which all cases are known to be copied. With one every 750 ms that never comes | [Mended since](bugs/offenders-hold-up-a-drain.md) |
| **Bulk is slow after failovers on a host that stalls** | A bulk stream fell behind for good at about 1 Mbit/s over loopback, beside a `main` that kept up. A backfill of 15 MB took over 40 s. Without faults, 8 MB took 0.5 s | Not traced |

The drain's hold was shown only on the two ends' state machines. It ends, since terms double: 400 relays have about half an hour of such convictions, by computation. No message is at stake, and the drain's error says so.
Asking sooner would not do, since the answer takes as long as the gap. A drain should wait only for the cases that were listed when it began.

The second process still has windows of microseconds. If the read is killed while it writes its orders, its lines stay in the pipe. If it is killed in a write that the program at once reads into, a rest can still pass for a line.

## What held

**Storms.** Two groups of three carried `main`, a stream each way, and up to two that were added during the run. Each stream had two `scree send --positions`, a reader that followed, and a gRPC client that sent each message
once and never again. Two streams also had a librdkafka producer and a consumer group, and one tunnel's connection ran through both. Two exclusive pipelines shared a name.

| Kind | Faults |
|---|---|
| Processes | Kills of one member or most, SIGTERM, pauses, handovers, both relays killed |
| Network | A member cut off from its group, from one peer, or from the mesh |
| Streams | A member whose config lacks a stream or whose `.stream` file is junk; a stream added in a random order of members |
| Disks, each as soon as a status at either site gave 0 | One stream's folder or all, old or empty, at one member of each site, or at all of one site and one of the other; a member replaced with a new key |
| Orders | A drain during a fault, with kills after it; an excuse while messages were unsaved |

The record had to show each message once and in order, at the position that its producer was told, and every accepted one without a resend. No status could be 0 while a member was down, cut off from its group or
without a stream. After a 0, each member had to report all that was saved before. After a drain's 0, the stream had to end at the position that it named, across a failover.

Four storms of two to four minutes ran to their end, three of them with the follower's fix, and **none broke a check**. They had 373,000 messages, of which 20,000 were sent only once, 122 passing faults, 35 losses of disks,
7 replaced members, 6 excuses, 11 drains and 46 statuses during a fault. After all of a receiving site's disks had gone, named readers and a Kafka group were refused, as designed. The readers were reset, and the group's record ends there.
Six earlier storms gave no whole verdict: one showed the follower's answer, two ended at the slow bulk, and three at faults of the script.

**Client threads.** Forty producers sent 4 million lines to six readers, while each end was killed once. All eight of the sender's threads had work. Every position and every reader's copy was right.

**Signposts.** Most tests write too little to leave one. So the log's tests, the trial's seeds and recovery stories, and its groups' storage tests ran once with a signpost at every commit, and only 200 kept. None failed.

**By reading only,** nothing was found in the overlapping questions, the refused counts, the rights between streams, or the start that a fork holds. kafkajs's probe assumes that sleeps grow by 1.6 or more, so a producer with a
`multiplier` near 1 can end it early. A drain fails at once, and safely, if it meets a member that is still opening a stream.

## Not tried

Power cuts, full or failing disks, pruning, groups of five, TLS and stock kafkajs in these storms; corrupt relays; a fork on real processes; any rate over a thousand messages a second in groups.

## A race that the full test run found

The test of a successor's line failed once in three runs of the suite. The read let a held signal end it just before it told its second process that the line was taken, so that process could still take an equal one. It now tells it first.
After SIGKILL nothing can be told. That remainder, and the windows above, [have been closed since](one-read-at-a-time.md).
