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

In `recovery/backfills.rs`, `live_messages_do_not_wait_long_behind_a_backfill_on_a_narrow_path` failed before any fix. `..._if_the_path_narrows_in_the_midst_of_a_backfill` and
`a_backfill_gets_that_share_behind_a_backlog_of_its_own_size` failed with the first. The trial only stands in for the port, so `sim/tests/progress/backfills.rs` plays those cases with the real one.
Where 40 Mbit/s narrow to 1, a live message waited 44 s with the first fix, 23 s with the lanes alone, and now waits 4.1 s. From 400 Mbit/s it waited 41 s until places were given up, and now 2.2 s.
`a_backfill_is_not_slowed_by_a_delay_that_varies_by_seconds` failed with the first fix too.

**Under the guarantee,** a link that narrowed from 100 to 1 Mbit/s delivered nothing for 10 to 30 s. Its connection held megabytes, and was never replaced since confirmations kept coming.
One is now replaced if it has confirmed late for half a second or eight round trips, and has over 128 KiB and three times as much still to go (`guarantee/window.rs`). That gap is now 3 s.
`a_link_that_narrows_under_the_scheduled_mode_is_soon_used_again` saved nothing without it.

**Open.** Live messages there still wait up to 7 s, again and again, where the test allows 5. Probably classes that are too fast for the link claim data, and fail only after seconds.
`live_messages_pass_a_backfill_on_a_link_that_narrows_under_the_scheduled_mode` is expected to fail.

**The model of a link was wrong.** In the simulator, a refill of the sender that filled 80 Mbit/s and 600 ms held up the live stream, which runs the other way, for 9 to 26 s.
`faults/pipe.rs` gave a connection with a backlog the whole wire, and another one write each time that it was polled. With real processes and the kernel's TCP, over three links that delay and drop IP packets
and queue a round trip's worth, the live stream kept its rate. So on long, wide links a write now waits behind another connection only for as long as the link's queue is, and `live_messages_keep_up_beside_a_fast_backfill_of_the_sender` passes unchanged.
Other links keep the old model. With the new one on those too, `a_path_with_a_round_trip_of_half_a_minute_is_used` has a gap of 30 to 36 s on 11 seeds of 12. It has one on 6 of 12 as it is.

`a_slow_backfill_is_sent_once` demanded that the port get all 4 MB at once. It now counts the bytes that the port gets, with the same deadline.

## Cost

The endpoints speak version 8, and each status is 8 bytes longer. A refill that was recalled takes some round trips to get up to speed again.
A refill now counts as a backlog, so the guarantee gets its turns. In those a live message waited up to 6 s on a link of 1 Mbit/s.

**Attacked.** With real processes, 19 refills ran on links that narrowed from 40 Mbit/s to between 1 and 4, and no message was lost or changed. With the fast router, delivery stood still for at most 7 s. With the guarantee layer alone it did for the whole 10 s of a narrowing. A long round trip [passed for a narrowing](n37-refill-on-a-long-path.md).

**Attacked.** With the kernel's TCP, no added delay and `fast_router = false`, narrowing from 100 to 1 Mbit/s stopped output for 11 to 26 s in four runs, against 10 and 21 s at 6990b8f. So the gap of 3 s does not hold there. With the router on it was 2 s.

**Tried again, and not kept.** Resting a class and those above it for 10 s after a strike cut the longest wait to 4.4 s on the quick model, but raised it from 13 to 17 s over the real transports, and the refill got a quarter of the link.
A rest of 3 s left 12 s, and a slower climb with a rarer search 11 to 13.
