# G8: links move to QUIC on a full, narrow line, and then overrun it (mended in part)

**Found by** a tester of [early resends](t3-lucky-router.md) and the author of [the fix for narrow lines](g8-search-fills-a-line.md), at 4 Mbit/s, and by a tester of spreading, at 2 Mbit/s with no attacker. 96a3072 has it too.

## How it showed

With default settings, four honest relays in a row, each behind a real kernel's queue of 50 ms each way, carried 6 to 14% of lines of 1 and 2 Mbit/s, and no run recovered. `--links tcp` gave 59 to 62%, and so did a queue of 300 ms.
A sender with a line of 4 Mbit/s before three layers of four relays had about 30%: 67% when held to TCP, and 16% when held to QUIC. Behind a real queue of 250 kbit/s it was 17 and 32%, against 39% over TCP. Nothing wrong was output.

## Cause

TCP finds a narrow line's rate by losing a segment or two in a hundred, so the links move to QUIC. There:

1. A window is never under two full packets, or 35 KB, and a queue of 50 ms at 2 Mbit/s holds 15. Batches lose their tails, and with them their whole groups.
2. Such a window is too small for its queue to count as one, so the losses bring up to eight extra checks, which add to them.
3. The stalls end a connection every few seconds, and the next begins with 256 KB. A retreat to TCP meets the same full line, and moves again.

The simulator does not show it, since its QUIC has no window.

## Fix

The move is judged by its result (`net/src/overrun.rs`). Once QUIC has lost 192 KB beyond two fifths of what it sent, the dialler holds the link to TCP for ten minutes, whatever TCP loses or the neighbour asks.
Each further hold is twice as long, up to 80 minutes. Each stall of TCP takes a quarter off the rest, and a link that has lately carried 8 Mbit/s over QUIC is never held. Nothing changes on the wire.

Real processes side by side on crowded cores, one run each of 300 s. The share of the line from 40 s on (in the lab from 150 s), in %:

| | before | after |
|---|---|---|
| lines of 1, 2 and 4 Mbit/s (the last stayed on TCP) | 6, 13, 58 | 49, 54, 59 |
| 2 Mbit/s, and 20 ms a link | 13 | 46 |
| 2 and 4 Mbit/s with a queue of 20 ms | 6, 6 | 56, 60 |
| 4 Mbit/s at 5% loss; with 40 and 80 ms of jitter; at 20% loss | 17; 14, 11; 15 | 17; **12**, 13; 14 |
| 5% loss, 40 ms of jitter and a queue of 300 ms | 31 | 30 |
| the lab, 100 ms: 1 Mbit/s at 10% loss | 47 | 49 |
| the same, 10 Mbit/s at 20% loss | 39 | 26 |

The last run had no hold, but a development build against a release build, beside a compiler. Repeated without the compiler for 200 s, it gave 44 and 45%, against 45 and 44% for a like build that never holds, and 40% for the release build.

## Cost

**A lossy link can be held too.** In the bold run, and in no other lossy one, a link was held after 230 s, and the share fell from about 14 to about 11%. The two fifths were chosen from traces of these same cases, and the margin is thin:
a first try with a quarter, and with no regard for TCP's stalls, took the case of 20% loss from 13 to 4%. A flood or a spell of very heavy loss could also bring a hold, which then outlasts it. That was not tried.

## Still open

- **QUIC still overruns such a line.** So `--links quic` carries 8 to 26% of it, and by default each link collapses once before it is held, and again after each hold or restart. The four relays took up to 100 s to recover.
- A narrow line with a short queue that also loses 5% or more stays under a third, as the table shows.
- The sender before three layers and the line of 250 kbit/s were not run again.

## Tried, and not kept

| change | result |
|---|---|
| a loss over TCP does not count while the kernel shows a queue | 48 to 66% on most of these lines, but 7% with a queue of 20 ms. Jitter looks the same, so lossy links with it fell from 34 and 25% to 12 and 11% |
| a least window of one packet, any long wait as a queue, and a window that shrinks to what was sent | 27 to 34% at 4 Mbit/s over QUIC |
| a window that falls to 4 KB, and is handed to the next connection | 39% at 2 Mbit/s and 24% at 1, but 4 Mbit/s over QUIC fell from 26 to 10% |
| a loss over QUIC counts towards a hold only behind a queue | the worst overruns show none, so 1 Mbit/s stayed at 13% |

## Test

`a_link_that_quic_has_overrun_stays_on_tcp_for_a_time_and_a_lossy_one_does_not` in `net/src/dual.rs` fails without the hold. Those in `overrun.rs` have its rules.

For `--links quic`, three tests named `..._is_not_overrun` in `net/src/quic/window.rs` are expected to fail. They run the real window and the real choice of parity against a model of the queue, and show the first two causes, not the stream's share.

**Attacked.** The first case is mended (14% before, 61% after), and flaps, pauses, a restart and `--links quic` showed no difference. **But a hold outlasts its cause on a lossy link, which is new and open.** After 45 s of 45% loss and a shorter delay on a link of 10 Mbit/s, it carried about half to a quarter of the earlier rate at 5% loss (still so 220 s later), and under a tenth at 10 and 20% loss and 100 ms, for 50 to 100 s. With the delay unchanged, two runs had no hold. A real line that fell from 8 to 2 Mbit/s for 40 s brought holds too: 10 to 25% afterwards, against 28 to 40%, at 10 and 20% loss. Nothing wrong was seen.

That is **open**: `a_hold_ends_soon_after_a_spell_of_heavy_loss` is expected to fail. The fix is kept, since the old bug took no fault and never ended.
