# G8: links move to QUIC on a full, narrow line, and then overrun it

**Found by** a tester of [early resends](t3-lucky-router.md), and by the author of [the fix for narrow lines](g8-search-fills-a-line.md). A tester of spreading [met it at 2 Mbit/s](g8-narrow-lines-collapse-on-quic.md). It is older than those fixes.

## How it showed

With real processes on crowded cores, the sender has a line of 4 Mbit/s, before three layers of four relays. Nine of those delay a third of their packets. The share of the line, from 165 to 270 s:

| | % |
|---|---|
| 0645954 | 30, 27, 58, 27, 36, 28 |
| the same without early resends, at the same time | 27, 23, 55, 28, 31, 33 |
| at other times: 0645954; without early resends; 6990b8f | 39, 44, 39; 53, 65, 62; 66, 35, 67 |
| 0645954 with no attacker | 31 |
| with the attackers, and links held to TCP | **67, 67** |
| with no attacker, and links held to QUIC | **16** |

Behind a real kernel's queue of 250 kbit/s and 50 ms, among scapegoats, it was 17 and 32% from 150 s on, and 39% when held to TCP. The lab's own channel no longer shared that line.

## Cause

A full line drops some of TCP's segments, so sooner or later its links move to QUIC. There a window is never under two full packets, which is 35 KB for each connection, and the line of 4 Mbit/s holds 30 KB in all.
A queue counts only if it holds two such packets too. So these losses pass for stray ones, and bring all eight extra checks. The sender then writes 1.4 MB/s to a line of 0.5, and loses about 70% of its packets.
A retreat to TCP meets the same full line, moves again, and waits twice as long for the next.

The simulator does not show it, since its QUIC has no window.

## Tried, and not kept

| change | result |
|---|---|
| a least window of one packet of the present size | 12% when held to QUIC, against 9% (runs of 50 s) |
| and any long wait counts as a queue | 24% |
| and a loss behind a queue shrinks the window to what was sent, also with a small first window or small packets | 27 to 34% |
| a loss over TCP counts for nothing while the queue outlasts the round trip | 66, 58 and 66% at 4 Mbit/s, but 8% behind the real queue. To the kernel a lossy link with much jitter would look the same, and would stay on TCP |

## Test

`a_full_line_of_4_mbit_s_is_not_overrun` and `a_narrow_line_behind_a_real_queue_is_not_overrun` in `net/src/quic/window.rs` are expected to fail. They run the real window and the real choice of parity against a model of the queue, round by round,
and lose 60 and 90% with eight extra checks. A line of 100 Mbit/s passes. They show the cause, and not the stream's share.
