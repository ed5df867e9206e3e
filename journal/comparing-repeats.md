# Comparing every repeat

## The problem

A call without a bookmark could be told that its message was saved although the stream had another under that number. A script showed
[both ways](bugs/pruned-repeats-are-skipped-by-number.md) on real processes: after pruning, and with nothing pruned once the call had had any counts.
A producer with a bookmark had the opposite trouble, and [could not resume](bugs/bookmark-resume-fails-after-pruning.md) after pruning and a restart.

Three mechanisms each covered a part: a comparison of payloads for a call's first requests, running checksums for bookmarks, and counts that were
remembered where a producer had paused.

## The principle

Repeats are the stream's if they lead from its running checksum before the first of them to its checksum at the last. So the only question is
what the name's checksum was at some seq, and one `Lookup` answers that for both kinds of call. If nothing can, the call is refused.

| option for pruned messages | why not, or why |
|---|---|
| Refuse them all | A true resend after any outage that outlasts the retention is refused, and the failed resume stays |
| Keep checksums in the checkpoint | They would reach a new disk too, but add megabytes to what crosses the narrowest path in a recovery |
| Keep the checksums at the ends of runs, which batches carry anyway | No hashing, but a resend that is cut into other requests ends between them |
| The leader writes those that it has in memory | No second read, but followers have none, so a failover loses them |
| **Pruning reads the file that it is about to remove** | Each folder does the same, whether it led, followed or was backfilled. It costs a read |

A register outlives a rollback if a backup is copied over the folder, and would then pass the *abandoned* history's message as the stream's. So each name's
checksums carry the position and writer epoch of their last message, and the sender checks those against its own history at each use. They are extended only by
a run that begins with their last checksum, so that one check covers all.

| option for recent messages | why not, or why |
|---|---|
| Look them up in the log | Plain producers may overlap their requests freely, and each overlap would read up to a whole file |
| Each call keeps its own | Up to 64 KiB for each of 16,000 calls, and nothing for the next call |
| **The sender keeps each name's last 4,096, within a total** | The packer computes them anyway. This is the same structure as the register's |

None of the rejected options was built.

## Counts

Comparing is not enough. While a call's message 2 is on its way, another's can be saved, and the first call would hear `saved_through: 2` before its conflict. So
unasked counts stop at what the call has sent or has been told.

The answer to a request still has the name's counts. Capping those too would make a count lower than one that an earlier call was given, which the
promises rule out. So a program that sends a message *before* it has read the answer to its question can still see that count first, and then the conflict. Only a bookmark closes that.

**Wrong guess.** At first an answer that waits for the receiver's word was capped at the moment of its request. An existing test showed that it then came seconds old.

A refusal as `UNVERIFIABLE` ends a plain call, where it leaves one with a bookmark open. A plain client takes any refusal's `next_seq` as the place to go on, which would have
skipped the message after all.

## What it costs

The sender's CPU time for 600,000 messages of 1 KB from `scree send`, with `keep_bytes` of 64 MiB, in three alternating runs. That was one optimised
debug build with and without the read, on three cores of a machine under twice as much load as it has cores. The files were still in the page cache.

| names | without, s | with, s |
|---|---|---|
| 1, of which nothing is kept | 5.77, 5.67, 5.48 | 5.70, 5.80, 5.77 |
| 200 with 3,000 messages each, so that all are hashed again | 7.35, 6.62, 8.02 | 8.64, 7.71, 8.02 |

- With a long retention the file comes from the disk, so the sender reads as much again as it writes. What that does to the p99 was not measured.
- A tending prunes no further file once it has read 64 MiB, unless the disk is full. Then the rest goes unread, and its repeats are refused.
- Memory holds 8 to 16 MiB of checksums, in place of 24 MiB of pauses. Taking a message stores 16 more bytes, which was not measured by itself.
- A lookup waits at a hole for the backfill, as those of bookmarks always did. The comparison of payloads stepped over it. Below a hole that is lost, a plain repeat is refused.
- The first lookups kept only their last result, and a resend in requests of 7 went to the disk twice for each 128 messages. They now keep the last three.
- A call that only watches another's messages hears nothing unless it asks again.

## Guesses at pruned messages

Two neighbouring checksums let whoever has the disk test a guess at the message between them. That cannot be had otherwise: a sender that can compare a repeat after a restart can be started
from a copy of its disks, and asked. A key in the node's folder would protect only a data folder that is taken alone, and was not built.

So `keep_seconds` now bounds the register too. What is pruned by age leaves no checksums, and a name's are dropped once the first of them is that old. The cost is that such a repeat is refused as
`UNVERIFIABLE`, unless it runs from a bookmark to the name's last message. Each name's last checksum stays in the checkpoints of both ends, since no bookmark could be checked without it. It confirms only a guess at
all of the name's pruned messages together.
