# The last nine losses, wrong answers and holes

**The problem.** Nine rows had outlasted two rounds of fixes, each with an expected failure and an argument. Most rows turned out to hold two things: a part that
an endpoint could know and ignored, and a part in which two different worlds give it the same bytes. This entry mends the first, and states the second exactly.

| Row | Mended | Left |
|---|---|---|
| A takeover that a restore forgets | A pipeline waits for its confirmation | A client that drops what the plant has refused |
| Damage that no scan has found | The open file is read twice a minute | Both copies are gone |
| Evidence that has not crossed | The status and the drain wait for it | The only copy is gone, under a warning |
| kafkajs | The probe covers outages that the sender has not seen | Sleeps that the producer does not show |
| Plain counts | A name that is seen to be shared gets none | One that is not seen to be |
| Lines in a pipe | A second process takes them back | A line that a program has read |
| A restored endpoint | A refused fork's retirement holds the start | No honest neighbour answers in time |
| Forks of 0.4.0 | Charters copied in, and files too old to merge | What 0.4.0 itself had taken |
| Checksums of pruned messages | Nothing | All of it |

## A takeover that a restore forgets

`--exec` already held further lines back after a new generation, until the program had answered for those in hand. A pipeline did not, "since nothing bounds a command's time".
That is an argument against repeating the line, and none against waiting. The read now asks the receiver for the confirmation. A program that confirms only every hundredth line would wait for ever, so
after 30 s it gets the end of its input, and the read exits with 1. It neither skips nor repeats by that, but it now needs a supervisor, as after any other refusal.

| Option | Why not (none was built) |
|---|---|
| Grant a takeover only once the sender knows of it | The relays could then veto a gateway's failover, and no standby would get the heartbeat that says that the sender is dead. It would not save a confirmation either: the command is done before that |
| A token that no restore can repeat | Tokens are that already. The trouble is that nobody who is left has seen the successor's |
| Tell a restore by the files' inodes and birth times | It sees `cp` and `tar`, and misses snapshots, which is how machines are restored. It would take each deployment and moved volume for a lost site |

**What is left.** The takeover and its confirmations were on one machine, and that has been wiped back. The sender, the receiver and the displaced gateway's requests are those of a plain restart, which must keep a holder's
place. Only the gateway knows more, since the plant has refused its token. A program that goes on past such a refusal still skips the command if it speaks gRPC by itself, as `UNSEEN` plays, or has asked the library for a further batch before the lease ran out.

## Damage that no scan has found

On a long log the pass came to the open file last, which is after it has been sealed. So for up to an hour the only bytes without parity were also the only ones that nothing read.
The scan now reads the newest file after every 300 slices. That takes up to a twentieth of the scan's budget at the rated load, and three tenths if an idle stream has left a full file open. Both figures are computed.

Reading that file for each status was rejected: a byte can rot just after any read, a monitor would have the disk read 64 MiB every few seconds, and a sealed file that is zeroed whole would still pass.
Only a read of the whole log makes a good status true, and that is `scree scan`. **What is left** is that one disk is destroyed while the other has damage that its parity cannot mend.

## Evidence that has not crossed

Showing a case only once it has crossed, as a group does among its members, would pass the test and save nothing. It would also let whoever cuts the path hide the evidence against them.
So evidence is treated as messages are: it has one copy at first, and nothing says that the site may go until it has two. The sender asks for the receiver's list while that lacks a case. Until the answer
has all, the status warns `evidence_uncopied`, and `scree drain` waits. Behind a backfill the notes still wait, as the messages' second copies do.

**Cost.** The receiver sends a note of 16 bytes a case after each burst of convictions, and after each new session if there is any case. For that it needs a path of its own.

## kafkajs

The probe had counted only outages that the sender had seen. Counting the producer's whole life is safe, and had been rejected because each command behind a proxy that closes idle connections would wait 31 s.
But the probe *measures* the producer: the pauses between its attempts are its sleeps. Those grow by a factor of 1.6 or more until they reach `maxRetryTime`, so they add up to under three times the last.
Once the probe has lasted five of its longest pauses, that pause is the limit, and any older send has woken. A delay on the line only lengthens the probe, unless the round trip is over 5 s.

Stock kafkajs 2.2.4 ran behind a proxy that was cut for 5 to 12 s, with one send begun at the cut and one at its end. The times are from that end until a chained producer had exited, on a busy host, with a release build before and a dev build now.

| `maxRetryTime` | Overlapping sends reordered, before and now | Chained, before | now |
|---|---|---|---|
| 30 s, the default | 4 of 5, and 0 of 6 | 3 to 8 s | **16 to 70 s** |
| 300 ms, the manual's | 0 of 6, and 0 of 6 | 2.3 to 2.8 s | 4.0 to 5.8 s |

**With the default, a producer that is over 21 s old now waits 31.5 s at each reconnection, and then its last sleep.** A setting at the sender for that was the other option, and would have been wrong whenever one producer differed.

**What is left.** A `maxRetryTime` of over 30 s, or a client whose own is longer than its producer's, lets a send sleep longer than anything shows. Its requests are then those of a program that sent in the new order.

## Plain counts

The usual plain client meets any error by calling again, asking for its counts, and going on from there. After a conflict that skipped its message in silence. The sender now remembers the last 4,096 names under which it has
compared a plain call's messages and found others, and refuses a call that begins with a bare question. That stops the other program too, at its next reconnection, since the two questions are the same bytes.

**What is left.** If the loser's message never arrived, or the sender has restarted or failed over since, nothing shows that the name is shared. Storing the names would mend only the second. Refusing every bare question would mend both, and end
each program that follows the manual without bookmarks. `nor_is_one_whose_message_was_lost_on_the_way` is expected to fail.

## Lines in a pipe

The read now starts a second process at its first perishable line, and keeps the lines in the pipe and their deadline in a file in memory. That takes two or three system calls a write, and wakes nobody. The other process takes the
lines back when the read dies, and leaves the rest of one that is begun. A read that is *stopped* is killed at the deadline. Letting it go on was rejected: it could wake between the two steps, find the pipe empty,
and count the line as read.

**What is left.** A filter has read the line, as any program has, and nobody can take back what is read. If both processes are stopped or killed, nobody is left to do it.

## A restored endpoint

**Signing the neighbours' answers was weighed, and gains nothing.** Whoever can forge an answer on the endpoint's line can drop it, and silence ends the wait 3 s later. It has to, or one dead relay would bar every start.
Waiting for one *signed* answer does not help either. The thief's packets come through some neighbour, which is corrupt or has not heard of the retirement, and that one signs "nothing new".

One case was no matter of time. The endpoint had the root's word that a key was retired, refused that log as a fork, and went on under the key. It now stays out of the mesh until a restate has merged the two.
A relay can use that to hold a start, but only with a fork that the root has signed and that retires the other end's key.

The full test run then found a race in that. Under a later charter the endpoint did not wait for the log at all, so the fork could arrive just after the start had been let go. It now waits for any log that it has not seen. The test on real processes failed once without that; the new one in the simulator was not tried without it.

**What is left** is [what no endpoint can know](membership-lineage.md#what-no-endpoint-can-know). A running endpoint whose line is held has the same limit. So has a machine that no neighbour calls any more, because the change took its address.

## Forks of 0.4.0

- **A charter that is copied in.** Noting its name had been rejected, since the offline CA needs its bytes, and those would be gone. The endpoint now keeps the bytes, and a start judges the new file as `scree install` would. The error names the copy to restate with.
- **A file older than all kept rosters** cannot be merged, but it can be checked. `restate` refuses it if it gives any node a key that the offline CA has never had, or leaves a relay without links that has some now.

**What is left.** If the charter was overwritten before the first start of this version, or 0.4.0 had taken the fork, the machine has the bytes of a sound `undo`. That is 0.4.0's doing, and a step of the upgrade.
A single link that such an old file had removed was not noticed. `restate` now refuses a link that the file lacks between two nodes that it lists, even if that was only added later. The link can be removed and added again.

## Checksums of pruned messages

None of these was built.

| Option | Why not |
|---|---|
| Forget a name's last checksum | A stale twin's bookmark would pass unchecked, which trades a leak for a wrong answer |
| A key in the node's folder | Both ends and every successor need it, so it is on the disk that is taken |
| A random first checksum for each name | It stops a guess at all its messages together, and passes the test. But two checkpoints a message apart, or the six request ends that are kept for a Kafka producer, still frame a single message |
| A random salt in each run of a batch | This would close it, since the salt is pruned with the messages. But the checksum would then depend on the batching. Each repeat would need the log, and a salvage could no longer tell a resent message from a conflict by its checksum |

The last means a new comparison in the part that keeps duplicates out, for a secret that pruning does not keep anyway: a disk has the deleted files in its free blocks. The third row also shows that the list understated the hole.

A key or salt that the endpoint forgets with the pruned messages was weighed once more. The endpoint must check a bookmark of any age, and whatever lets it do so lets the disk's thief check a guess, unless the secret is the client's.
That could work: the client begins its checksums from a random value and brings the last to each call, and the disks keep only a hash of it. But the receiver and a new leader could no longer work out the checksums from the log,
and Kafka's producers have nowhere to keep such a value. It was not built.
