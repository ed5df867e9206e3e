# G9, sequel: a link that loses a fifth got under a third (fixed, but for a long warm-up at 600 ms)

**Found by** the author of [the fix for lossy links](g9-lossy-links.md).

## How it showed

One link of a chain carries 10 Mbit/s and loses 20% each way, so its capacity counts as 8. Share from 150 s on (the real runs before: 120 s), and longest gap:

| round trip | | before | now |
|---|---|---|---|
| 100 ms | real processes | 26% and 21 s, 34% and 6 s | 45 and 46%, 4 s |
| 600 ms | real processes | 5%, 37 s | 54, 44, 42, **32 and 31%**; up to 25 s |
| 600 ms | simulated, eight and ten seeds | 0 to 36%, up to 29 s | **30** to 50%, up to 20 s |

Parity leaves 70% of such a link at best.

## Cause

A trace of the real link showed a new connection every 3 to 20 s, and few that ever had the parity that they needed.

1. Each connection began without parity, and added one check for each 48 KB lost. Its stalls had the machine give it up before that, and the next began anew.
2. Losses were counted in bytes. So the answers, and a stream that the stalls had made thin, hardly ever earned a check, though each lost packet holds up the link for a round trip.
3. The losses of a connection whose parity was still rising brought a [retreat to TCP](g8-back-to-tcp.md), as did the queue of any full link. At 600 ms that is 6 s without QUIC.
4. A long link was let lose as much as a short one: a tenth without parity, and 2% with it. At 600 ms it was then always stalled, and spreading's window opened so slowly that its turn showed half of its rate.
   So the router kept the turn with a third, also where only 5% was lost.

## Fix

1. A link's next connection starts with the last one's parity. That still falls by a check every 15 s, also while there is no connection. Calls have a level of their own, so a thief of the neighbour's key cannot raise that of the link's packets.
2. A packet counts as at least 4 KiB, and as 16 once bulk has parity.
3. Loss is no reason for a retreat while parity is still rising, and a queue is none on a link that needs extra checks. Connections that end one after another still are.
4. Beyond a round trip of 100 ms both shares fall in proportion, down to a tenth.

**Still open.** At 600 ms some runs are just under a third from 150 to 240 or 300 s. Spreading's first turn is mostly the opening of its windows, so its bar is under half of its rate, and the router and the ladder keep long turns at 25 to 40%.
A first turn of 32 round trips gave 34 to 58% on 16 seeds, which is no margin either, and was not kept. `a_long_link_that_loses_a_fifth_is_used` is still expected to fail.

## Test

`a_long_link_that_loses_a_fifth_is_used_in_the_longer_run` and `a_long_link_that_loses_a_twentieth_is_used` in `sim/tests/progress/links.rs`. In `net`: `a_long_link_bears_less_loss`, `lost_answers_bring_extra_checks_and_the_next_connection_has_them_too`, which fails without 1 or 2,
and `a_lossy_link_stays_while_its_parity_rises_and_for_its_queue`.

## Cost

After a lossy spell, or a corrupt neighbour that feigned one, a link keeps some parity for up to three minutes, however often it reconnects. A firewall that drops most of UDP is given up only after eight rises of parity. A long link has parity at lighter loss. No format changes.

**Attacked.** A 600 ms link that lost 2% carried 39 and 50% from 150 s on (40% before the fix), and a 300 ms link that lost 30% for a minute came back to 80%. On that one the first message took 32 s (one run).

## The runs that still missed (K57)

Those that were traced had lost their link to a trial of TCP while QUIC was still learning the loss. TCP won with 6 KB/s against 4, and kept the link for 150 s. A lost trial still cost 20 s.
A trial is now judged after one period if TCP resends over a twelfth, and its first stay lasts four ([the fallback](tcp-keeps-a-link-after-the-policer-is-gone.md)).
Over the real transports all of 18 simulated seeds then get 34 to 52% from 150 to 240 s, which is a thin margin. Real processes get 56 to 63%, and got 56 and 66% before.
The test is `a_link_that_loses_much_over_tcp_too_is_soon_back_on_quic`.
