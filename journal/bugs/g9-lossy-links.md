# G9: a lossy link got under a third (fixed in the simulator, open with real processes)

## How it showed

One link of a chain has a round trip of 100 ms. With 10% loss at 10 Mbit/s, 17% of it was used, and with 5% at 100 Mbit/s, 32% (simulated).

## Cause

Small packets of a backlog went without parity, whatever the loss. At 5% a quarter of them were lost, and each loss held up all behind it. The guarantee then closed the link.

## Fix

A connection counts what it loses. Once that is over a tenth of its bytes, bulk has parity for a minute (`net/src/sparing.rs`, which the simulator shares). The two cases now give 65 and 66%.
Parity for all of the guarantee's packets was tried first. It gave 23 and 59%, and had a link with 0.5% loss closed.

**Real processes gain less.** Messages a second over 10 Mbit/s, where a third is about 390. One run each, on a busy machine:

| loss | before | after |
|---|---|---|
| 3%, from 10 to 60 s | 200 | 450 |
| 5%, from 10 to 60 s | 215 | 330 |
| 10%, from 150 s on | 11% of the link | 12% |

The simulator has neither QUIC's congestion window nor the [retreat to TCP](g8-back-to-tcp.md). With TCP barred, 5% gave 400 and 10% still 140, so the retreat explains little.
By reading, the window stays near its least: a full group has two checks, at 10% one in five is still lost, and a loss beside any queue cuts the window. That was not traced, and its test shows only the lost groups.

## Test

`a_link_that_loses_a_tenth_is_used` and `a_wide_link_that_loses_a_twentieth_is_used` in `sim/tests/progress/links.rs`, and `bulk_gets_its_parity_back_where_one_datagram_in_twenty_is_lost` in `net/src/quic/tests`. All failed without the fix.
`parity_mends_nine_full_groups_in_ten_where_a_tenth_is_lost` is expected to fail.

## Cost

Parity takes up to a third of a link that loses over 1%, also where the loss comes of a full queue. The simulator now counts that when it judges whether a class fits such a link. No format changes.
