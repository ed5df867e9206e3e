# S2: a refill held up the live stream

**Found by** the review of 96a3072.

## How it showed

A receiver came back empty behind a link of 1 Mbit/s, of which the live stream needed a sixth. Live delivery stood still for 40 to 78 s.

## Cause

The taker kept 8 MiB of refill under way on any path, and live batches wait in the same ordered queue.

## Fix

The port has two lanes (`base/lanes.rs`). An item lengthens the outbox at once, but gets its place there only when a packet reaches that far. So live items pass the refill
that has not left, and the refill gets a third of the path behind a live backlog. Each lane has its own numbers and probes.

The routers send all that they are offered, and what has left keeps its place. If a path delivers for 1.5 s at a rate that would keep a live item waiting for 3 s more, the port recalls the refill:
it gives up all places, and takes each item anew. The far end skips what it gets twice. It then offers the routers 16 KiB of refill, more as that arrives, and never more than twice
what they have taken (`mesh/bulk.rs`). At first every refill began so, which was [too slow](s2-refill-starts-slowly.md). The taker's credit is a plain 8 MiB again.

A first fix had the receiver size its window by delay. That could not help a path that narrows, got a refill little of the path behind a backlog, and took a varying delay for a narrow path. It is gone.

## Test

In `recovery/refills.rs`, `live_messages_do_not_wait_long_behind_a_refill_on_a_narrow_path` failed before any fix. `..._if_the_path_narrows_in_the_midst_of_a_refill` and
`a_refill_gets_that_share_behind_a_backlog_of_its_own_size` failed with the first. The trial only stands in for the port, so `sim/tests/progress/refills.rs` plays those cases with the real one.
Where 40 Mbit/s narrow to 1, a live message waited 44 s with the first fix, 23 s with the lanes alone, and now waits 4.1 s. From 400 Mbit/s it waited 41 s until places were given up, and now 2.2 s.
`a_refill_is_not_slowed_by_a_delay_that_varies_by_seconds` failed with the first fix too.

**Open.** With the guarantee layer alone, a link that narrows from 100 to 1 Mbit/s delivers nothing for 10 to 30 s, even with only one batch of refill under way. A live message then waited 17 and 42 s.
`live_messages_pass_a_refill_on_a_link_that_narrows_under_the_guarantee` is expected to fail.

**Open, in the model of a link.** A refill of the sender that fills a long link can hold up the live stream, which runs the other way, for as long as it lasts: 9 to 26 s on 80 Mbit/s and 600 ms (simulated).
The simulator's and the lab's links (`faults/pipe.rs`) give a connection with a backlog the whole wire, and another only one write each time that it is polled. So replies waited 2 s, where all the bytes under way take 0.8 s,
and the sender gave its link up. With small writes let past the backlog, as a trial, the stream kept up in eight runs of eight. The model is unchanged, and no real link was tried.
`live_messages_keep_up_beside_a_fast_refill_of_the_sender` is expected to fail.

`a_slow_refill_is_sent_once` demanded that the port get all 4 MB at once. It now counts the bytes that the port gets, with the same deadline.

## Cost

The endpoints speak version 8, and each status is 8 bytes longer. A refill that was recalled takes some round trips to get up to speed again.
A refill now counts as a backlog, so the guarantee gets its turns. In those a live message waited up to 6 s on a link of 1 Mbit/s.

**Attacked.** With real processes, 19 refills ran on links that narrowed from 40 Mbit/s to between 1 and 4, and no message was lost or changed. With the fast router, delivery stood still for at most 7 s. With the guarantee layer alone it did for the whole 10 s of a narrowing. A long round trip [passed for a narrowing](n37-refill-on-a-long-path.md).
