# G3: the fast router stayed slow, and choked narrow links

**Found by** the review of 96a3072.

## How it showed

1. Links whose delay rose from 0 to 100 ms carried 55 of 1,500 messages a second, until the guarantee took over. Once short of CPU, a calm mesh stayed at a third of its load, in the smallest packets.
2. After a restart with a backlog, 10 MB went to a link of 0.2 Mbit/s, and nothing was output for 169 s. On such a link each start of the router cost some 8 s.
3. After a pause of 11.6 s, a lost trial held up the stream for as long.
4. A quarter of a second in a black hole at the start left every packet with three or four copies for good.

## Cause

1. Round trips are measured against the shortest that was ever seen. So a longer delay looked like a queue, both on a link and on an endpoint's line. Sending less did not cure it, and window and limit were cut without end.
   On a busy machine, waits of 2 ms for a core had the line's limit cut in the same way. The small packets were a result of that, and not its cause.
2. A backlog counted as offered in one instant. A connection that overflowed was closed and not reset. The router's first burst met the ladder's last packets, its connection was given up, and each new one was offered all held packets again.
3. The pause was taken for a link's round trip, and a packet's patience had no bound.
4. Before anything had come back, each loss counted as 40 ms of losses.

## Fix

1. A wait that outlasts a link's smallest window becomes part of its round trip. A line that has been full for a second is drained, and the wait that is left no longer counts.
   A wait of under 10 ms that would hold fewer than four small packets does not cut the limit.
2. What came during a pause counts as spread over it. An overflowing connection is reset. After a pause one packet of data leaves until something comes back, and a connection that follows one given up is offered one old packet.
   The ladder's unearned search is bounded by the size of the mesh and by its success, and links that worked are not closed in a turn's first 12 s. A link's last allowance has room for the lower classes' packets.
3. A packet is late after 4 s or four RTTs at most.
4. Losses count for no more time than has passed.

## Test

1. Both `a_longer_delay_is_not_taken_for...` in `sim/tests/narrowing.rs`, and `short_waits_on_a_busy_machine...` in `router/line.rs`.
2. `a_backlog_is_not_written_to_a_narrow_link_at_once` in `sim/tests/progress/turns.rs`. The other changes show in `a_checkpoint_that_takes_minutes_reaches_an_empty_sender`, over many seeds. `a_connection_that_overflows_is_reset` in `net/tests/loopback.rs` fails without the reset.
3. `a_lost_trial_does_not_hold_up_the_stream...` in `fuzz/tests/corpus.rs`.
4. `besieged` and `hunted` in `sim/tests/full_rate.rs`.

## Cost

A line that stays full loses three quarters of its rate for a few rounds of pings, at most once a second. A turn of the router starts one round trip later. Recovery from a delay of 0 to 100 ms takes some 15 s.
With 30 ms of jitter on every write it recovered in some runs only. None of it was measured with real processes at the full rate.

**Attacked.** Jitter of 30 and 100 ms and flapping links did no worse than on 96a3072 by promise 4. But case 1 was only partly mended. Over 48 rises of delay, the router twice stayed at 3 to 5% of the load for 25 s or more,
which is about the 67 messages a second that a drill once showed. Packets that come back one by one each look like a high rate, so the window stayed near eight packets, and never reached the floor at which the link's round trip is measured again.
Now what is under way bounds that rate, once a round trip of three times a full path's has lasted for four of them. The worst of the 48 then gets 60% from 30 s on. `sparse_packets_do_not_keep...` in `router/delays.rs` tests it.
A factor of 1.5 cured all 48, but `a_slow_backfill_ends` failed with it.
