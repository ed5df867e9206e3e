# S1, sequel: a full disk in a refill waited for a reader that had not confirmed all that it had

**Found by** a tester of [the refill's room](s1-live-messages-take-the-refills-room.md).

## How it showed

A receiver's new disk filled while it was refilled. A consumer that confirmed every thousandth message, or that resumed beyond what it had confirmed, stood at the hole for good. Nothing more was saved.

## Cause

The reader waited for the refill, the refill for room, and room for the reader's next confirmation.

## Fix

Once a fill has found no room, the refill turns to the hindmost reader that waits, and readers get its batches from memory (`keeper/bypass.rs`). They are saved messages, and pass the same checks as a fill.
Nothing is deleted for this. Those positions still count as a hole, so the sender keeps them and both ends report one copy. With the next confirmation or pruning, the refill goes back to the slowest reader's hole.

The author of the fix found a relative. A refill could spend all the room while a failed commit was waiting. If the session then broke, there was none to lend to that commit, and no new session began. A refill now spends only half.

## Test

`a_reader_that_has_confirmed_less...`, which was expected to fail, `a_reader_that_seldom_confirms...`, `a_hole_that_a_reader_has_bypassed...` and `a_refill_leaves_room_for_a_commit...` in `recovery/pruning.rs`. Each failed without its fix.
The finder's two cases pass with real processes. So did 210 simulated runs with one or two such readers that give marks, a monitor, restarts, rot and slow links.

## Cost

Up to 8 MiB of memory. What a reader got from memory crosses the mesh again, unless it is pruned first. While such a disk is full, waiting readers are woken ten times a second.
A disk that cannot hold all that a reader has between two confirmations still stops the stream, as it would without a hole.

**Attacked.** The first cases pass, and so do four earlier ones of the refill's room. Of 14 storms with readers that give marks and seldom confirm, monitors, replaced disks, rot, kills and pauses, none gave a wrong message, and one stalled.
The room is four segments, but a failed commit may have 4 MiB. With segments of 256 or 512 KiB, a restart of the sender at a full receiver with a hole leaves no session, until the receiver is restarted too. It was so before this fix. Segments of 1, 2, 4 and 64 MiB passed.

## Sequel: small segments

**Cause.** No session could begin until the failed commit was written, since what it had left in the file might turn up at a start, under positions that another sender had used.

**Fix.** If the records themselves find no room, the appender cuts the file back and syncs that. Nothing vouches for them by then, so to a backup this is a torn write. The receiver then drops them, and the next session sends them again.
A commit that fails later needs only a few bytes more, and is lent those as before. A smaller commit would not have helped with one long request, and more room would no longer have followed the segments' size.

**Test.** `so_it_does_for_one_of_many_segments` in `recovery/pruning.rs`, which was expected to fail.
