# Readers unpacked whole batches before any budget was asked

**Found by** `stalled_readers_of_short_messages_take_little_memory_and_stop_no_other`, which failed once on a busy machine with 806 MiB against its limit of 800.

**Cause.** A batch of 190,000 empty messages has 760 KB, and takes over 20 MB once it is unpacked. Each read unpacked all of it, and only then asked for room.
One that got none dropped most of it again. So the budget of 128 MiB counted what was kept, and not what eight threads had in hand, or what the allocator held on to afterwards.

**Fix.** A reader unpacks at most 768 KiB at a time, and keeps the batch for its next read. Reads no longer draw on the budget for long requests, so none is ended for lack of it.
The batch is walked and hashed again for each part. That takes over 6,000 messages in one read, or as much in attributes, and up to about 30 parts.

| ten runs, on four cores and on 32 | before | now |
|---|---|---|
| the receiver's peak, MiB | 611 to 729 | 192 to 200 |
| the test's time, s | 2.0 to 2.8 | 0.8 to 1.6 |

**Tests.** That test's limit is now 400 MiB. `a_batch_of_very_many_messages_is_read_in_parts_and_can_be_left_in_the_middle` is in `recovery/marks.rs`.
