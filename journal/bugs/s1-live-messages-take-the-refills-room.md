# S1: live messages took the room that a refill needed, and the stream stood for good

**Found by** a tester of the clients.

## How it showed

A named reader was behind, and the receiver's full disk was replaced by one of the same size. That filled with live messages while the reader stood at the hole. Nothing was read or saved again.

## Cause

Pruning waited for the reader, the reader for the refill, and the refill for room. Live commits took each byte that pruning freed.

## Fix

A receiver with named readers sets room aside that only a refill may use. While one of them has a hole ahead, live batches are written only if that room is whole. A fill that fails is tried again in halves.
No refill comes without a session, so batches that keep the next from beginning are then dropped, and sent again. A commit that has already failed cannot be dropped, and is lent the room.

## Test

`a_full_receiver_backfills_the_hole_that_its_reader_waits_at` in `recovery/pruning.rs`, with restarts of either end. It failed without the fix. The finder's case passes with real processes.

## Cost

16 MiB of such a receiver's disk. On a full one the refill is written 8 MiB at a time, as the reader confirms, and the live stream waits. With segments of under 2 MiB what is left of the room can be less than one commit may take.

## Sequel

A tester of the fix added a second reader, further on in the hole. The refill turned to that one, and spent the room on what freed nothing. Now only the slowest named reader's hole may have the room,
and once the disk has been full the refill keeps to that hole. The same test has that reader, and failed without this. Other readers in the hole waited meanwhile.

The same tester gave the sender a backlog of three quarters of that disk. Readers were held for it, and the refill took its room. Where a named reader has a hole ahead, the refill now begins only after that backlog,
unless a reader waits or the disk is full already. So saved messages stay on one disk for that much longer. `a_backfill_does_not_take_the_room_of_the_backlog` failed without this.

**Attacked.** Before the sequels, the finder's cases passed with an empty disk, a backup and rot, and with default segments the hole was refilled and the stream kept moving. A consumer that confirms less often than every 16 MiB was not tried.

A second tester let an early segment rot while the refill was stuck further on. A refill that is not at the slowest reader's hole is now always given up, and the room is spent only once a reader has got to the hole (`a_full_receiver_mends_rot_behind_its_backfill`, which failed before).

The room came back only with a confirmation, so [a reader that confirmed seldom still waited](s1-reader-that-seldom-confirms.md).

**Attacked.** At 68a8419 the cases of a second reader and of the long backlog passed, as did a confirmation every 3 MB with default segments. While a backlog went first, an empty standby sender once stopped after 5 s, where it would have waited for the refill.

**Attacked.** Since the last sequel, in four random runs of full disks, rot, read errors, kills and new disks, a named reader got all 131,000 messages right and the stream recovered.
