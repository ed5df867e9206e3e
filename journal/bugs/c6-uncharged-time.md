# C6: three ways to take time that nobody was charged for

**Found by** somebody who tried to break an earlier fix.

## How it showed

By attacking [the turns](c6-dear-bytes.md).

1. Over QUIC, a caller left 1,024 short answers unacknowledged and feigned their loss. Each copy took 580 µs to send, and the packets that asked for it were charged 130.
2. Over TCP, 120 calls asked for short answers. Each cost a real relay 5.8 µs, of which about one was charged.
3. Anybody could send a datagram of 49 bytes that the parity cut into 42 packets, each of which QUIC then looked at.

## Cause

1. Only reading was charged, and sending comes after the turn.
2. Once a stranger had six frames queued, each further one had the relay add up what all connections hold.
3. A packet could be one byte long.

## Fix

1. The time of sending, less what its bytes pay for, is charged at the session's next visit.
2. The sums are taken after each 64 KiB of growth. The same answer now costs 2.6 µs, with the reading of its question.
3. No group is cut into packets under 21 bytes, the least that QUIC has.

## Test

`the_time_that_sending_takes_counts_towards_a_sessions_next_turn` in `quic/tests/hostile.rs`, `an_answer_costs_no_more_in_a_crowd` in `links.rs`,
and `a_short_datagram_is_not_cut_into_dozens_of_packets` in `parity.rs`. The first two go by the thread's CPU time, and not by the clock.

## Cost

Two more readings of a clock each time that a QUIC session sends. The bounds on what TCP connections hold can be passed by 64 KiB.

**Attacked.** By reading only. Nothing was found.
