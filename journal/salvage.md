# A way in for accepted messages

**Summary.** No sender deletes a batch that may be the last copy of an accepted message. `scree salvage` submits such messages under their own names, numbers and times, on an operator's word.

## The problem

An independent review had a cut-off sender accept five messages, replaced it, and brought it back. The status offered only an overrule. That renamed the last copy `superseded`, and the next
tendings deleted it. No command could print it. Reading on, we found three ways to lose such messages:

| Where they were | What took them | Now |
|---|---|---|
| A single sender's log | Every cut was `superseded` | It is `doubtful`, and so reported and kept |
| Only its ring, beside an empty or another data folder | The next session's first commit | What the session gives up is first written to an `.aside` file |
| Any sender's `doubtful` file | The pruning of its positions, as for a member that returns after `keep_seconds` | It becomes `contradicted`, unless the hash chain shows it to be the stream's |

## Options

| Option | Verdict |
|---|---|
| Submit them by themselves | Names protect only a resend under the same name. A rerun of `scree send` would be doubled, and an old "open" would follow a newer "close" |
| Print them, for `scree send` | They would get a new name and a fresh time, so `--max-age` would pass them, and a second run would double them |
| A time field in the gRPC request | Any producer's certificate could then carry it, and Kafka's fences are not checked on that path |
| Have the endpoint read its own files | The member that has them is seldom the leader, and a replaced machine never runs again |
| **The command reads the files, and offers each request at the admin address** | It needs the operator's certificate and no node's key. Each offer passes the same `Verifier` as a call with a bookmark |

Each run of a batch ends with its producer's checksum, and that checksum can be undone. So the bookmark before any request follows from the batch alone. The sender keeps no state for a
salvage: the command asks how far the stream has each producer, offers the rest, and asks again until all is saved. A second run, a failover and a producer that resends meanwhile all look the same to it.

The command deletes nothing. It renames the files `superseded`, and the endpoint drops them once it knows that they fill no hole in its log. The first design removed them, which could have taken the last
copy of *saved* messages from a damaged member.

## Checks

On real processes, 150,000 messages of 1 KB from three producers went through a window of 5,000 in 4.8 s, each once and in order, although the leader was killed a fifth of the way in. Two cut-off
members that had been replaced and still ran gave up their message from either folder, once. Each of the three ways of keeping, the first time of acceptance and Kafka's fence was switched off in turn, and a test then failed.

## Costs and limits

- The stream's own path is unchanged. A single sender that gives up its ring's batches writes them once more, and needs room for that before it goes on.
- A `set_aside` warning now also outlasts a file that was pruned before it could be compared, though the stream may have had its batches. A salvage clears it, unless their producer has sent more since. Then it cannot compare them either.
- If the producer has sent more since, the sender reads its log back from that producer's last message. That can take longer than `--patience`.
- A folder can end in a write that was synced but never answered. It is offered too, as its producer could not know either way. A Kafka producer's fence covers all from its number on.
- The command holds all the messages in memory: about a window, and 32 MiB.

## Parity

A salvage now reads a sealed file through its parity, if that lies beside it, and changes neither. The test is `a_file_that_is_read_apart_from_its_log_is_mended_too`, at the level of the log. No test plays it through the command.
