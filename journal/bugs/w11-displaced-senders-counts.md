# W11: a displaced sender that was cut off gave old counts

**Found by** a tester of the clients.

## How it showed

A standby had taken over and saved more. The clients' address then led to the first machine for 2 s. Both clients ended for good, with a false report that saved messages were gone.
A plain program asked where it stood, was told 0 where 1 was true, and sent a new message as 1. The standby skipped that, and called it saved.

## Cause

A sender answers from its own counts for as long as it lives.

## Fix

A call whose bookmark lies beyond the sender's counts ends with `UNAVAILABLE`, until the receiver has echoed a number that was drawn after that (`sender/claims.rs`). Our clients, and any that follow their rules, then lose nothing.

## Test

`a_bookmark_beyond_the_counts_is_refused_only_on_the_receivers_word` in `recovery/clones.rs`, and `a_sender_that_is_cut_off_does_not_tell...` in `plain/clients.rs`, which failed without the fix. In the finder's case both clients now go on.

## Cost

A producer whose messages are really gone hears so a round trip later, and not during an outage.

**Attacked.** Both clients sent to the displaced sender for 20 s and then went on, with all 23 messages in the stream. The plain call still gets the old count.
If the displaced sender holds a namesake's unsaved message under the bookmark's number, it ends the rightful producer's call with a false `ALREADY_EXISTS`.

## Sequel: a plain resend is compared

**Cause.** The standby skipped a plain call's repeats by their numbers, although the finder's program had sent it the payload.

**Fix.** Until a plain call has been given the counts, its repeats are compared with the backlog, and the saved ones with the log (`sender/resend.rs`). Nothing of the request is taken meanwhile, and the call gets no answer.
A difference ends it with `ALREADY_EXISTS`. A request from message 1 that covers all that is saved needs only the checksum.

**Test.** `a_plain_call_that_begins_with_other_messages...` in `plain/twins.rs` failed without the fix. `recovery/clones.rs` has the standby, and a sender that is cut off. In the finder's case the new message is now refused.
With real processes, under kills of both ends and the relay, 1,726 spoilt resends were all refused, and none of 2,753 other requests.

**Cost.** A plain call that begins by repeating saved messages waits while the log is read, from the name's last message back to the first repeat. With segments of 64 MiB one took 70 ms, and 1,000 at once took 11.5 s on four cores.
A long request that waits needs room, and may get `UNAVAILABLE`. Calls that ask first, and our clients, are as before, but the clients' own lookups share the two turns at the disk. A plain program that counted on having *other* payloads skipped now gets an error.

## Open

The displaced sender still gives the old count: `a_displaced_sender_gives_a_plain_producer_no_old_count` is expected to fail. A plain program that numbers a message from it still loses that, if the standby gives it counts before it has seen the message:
in answer to a question or to an earlier request, or after `CATCHING_UP`. So it does if the standby's log has pruned the message under that number, or has yet to be refilled with it.

**Tried:** a plain call gets `CATCHING_UP` until the receiver has echoed a number that was drawn after the call began. With real processes the displaced sender then gave no count.
But so did the only sender of a stream, once its relay was killed. In 15 s it took 0 messages of a new plain producer, where it takes 100 and says `WINDOW_FULL`. That breaks P13 in every outage, and was not kept.

**No fix keeps both.** Take a sender that is cut off at some moment, and has no message of a name.

1. If nothing else happens, it must tell a new plain call 0, since that program sends nothing before it knows its number.
2. If a standby saves message 1 of that name meanwhile, the sender hears nothing of it, so it says 0 too, and takes a new message as 1.
3. The program then asks the standby. That request is a name and nothing else, just what the writer of the first message would send, who must be told that 1 is saved. The first sender may stay cut off for ever, so no protocol between the nodes can tell the standby more.

Only the call can tell the two apart, and a bookmark is how it does.

**Attacked.** A tester of the fixes sent plain resends under kills, pauses and 18 changes of the sender's machine: 9,742 true ones passed, none got a conflict, and 3,880 spoilt ones got one. Odd numbers and names, and 2 million messages in one request, did no harm. Two bugs were found in the sequel's fix:
The lookup ended at the first hole, so another message was called saved although the log had the true one further back (2 of 2 with one rotten byte). Two spoilt resends passed under that load, at least one of them in this way, during a refill.
And a displaced sender that held another unsaved message gave a true plain resend a false `ALREADY_EXISTS` (2 of 2).
Both are mended, and the tester's two cases pass. The lookup steps over holes, and so may read all that the log holds before them (`a_plain_resend_is_compared_across_a_hole`). A difference from a message that is not yet saved ends the call with `UNAVAILABLE`
(`a_sender_that_is_cut_off_compares...`). Both tests failed before.

**Attacked.** Both cases pass on real processes. Eight plain producers resent their unsaved tails through 27 kills of either end or both, on current, empty and old disks. All went on within 1.1 s (0.6 s at 0645954, and in 26 of the 27), none was refused for good, and the 2.2 million messages were right.
But the step over a hole is slow if the name has no message before it. After a restore of the sender from a backup of 1 GB, 16 true resends into the hole made it read 15 GB, and waited up to 8 s, although the refill took 3 (2 of 2; 0.2 s at 0645954). That grew with the log.
A first fix gave up 32 MiB below a hole.

**Attacked.** The bound of 32 MiB brings the wrong answer back. With the default segments and two or more of them between a name's message and a hole, another message under that number was called saved, although the sender's log had the true one.
The hole was that of a restored sender that was cut off in its refill (2 of 2), or one rotten byte in a segment's last batch (2 of 2). Without a hole, and before the bound, both cases got `ALREADY_EXISTS`.
So the bound is gone. The lookup goes on below a hole, and turns back to it once it is refilled. Such a call waits for the refill or for a read of the older log, whichever is shorter: 3.6 s in the slow case, which is the **cost**.
Both of the tester's cases are refused again. `a_lookup_goes_on_below_a_hole_until_that_is_backfilled_and_no_longer` fails with the bound, and without the turning back.

**Attacked.** Both cases are refused on real processes, and the slow one took 1.3 s. But the turning back gives a new wrong answer. During a restored sender's refill, a plain call repeats message 2 from the hole and adds a 3, while another call saves another 3.
Both are told that 3 is saved (7 and 5 of 240 names in two runs; none without a hole, and none in either of two earlier programs). By reading, the first lookup's hole outlives it, and sends the second lookup back past the other message.
That is mended: each lookup begins without a hole (`what_is_saved_during_a_lookup_across_a_hole_is_compared_too`, which failed before).

**Attacked.** At d33223a, with real processes. The finder's case passes (2 of 2). During a restored sender's refill, each of 160 names had one plain call for messages 2 to 6, while another saved 3 to 6 one by one, and the two parted at a drawn number or never.
In five runs, three of them with restarts of the relay, the stream bore out every *saved* and every conflict in 3,942 calls. A sixth was void, by the script's own fault. A program from before the fix gave 7 wrong answers in one run.

## Mended by [new rules](../admission.md)

The successor refuses calls without a bookmark, so no message that was numbered from an old count passes for saved.
A clone with the current anchor cannot know that it is a successor, and still misleads a plain call. The README has that among the limits.
