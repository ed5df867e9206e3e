# G9: a lossy link got under a third

**Found by** the review of 96a3072.

## How it showed

One link of a chain has a round trip of 100 ms. With 10% loss at 10 Mbit/s, 17% of it was used, and with 5% at 100 Mbit/s, 32% (simulated). After a first mend the simulator gave 65%, and real processes still 12%.

## Cause

1. Small packets of a backlog went without parity, whatever the loss. Each loss held up all behind it, and the guarantee then closed the link.
2. A full group had two checks, so at 10% one in five was still lost. A trace showed 15 to 25% of the bytes lost, and a [retreat to TCP](g8-back-to-tcp.md) every few seconds.
3. QUIC's window took the time that its own packets need on a narrow link for a queue, and a loss beside a queue cuts it. It stayed at 35 to 110 KB.

## Fix

1. Once a connection loses over a tenth of its bytes, bulk has parity for a minute (`net/src/sparing.rs`, which the simulator shares).
2. While it still loses over 2%, it adds checks, up to eight more for a full group, and tries one fewer every 15 s. Only what meets no queue counts: when all loss did, a full link ran up to the most, and carried a third less.
3. A delay is a queue only if it stands for more than two full packets (`quic/window.rs`).

Real processes under the audit, from 150 s on, one run each on a crowded machine:

| link | loss | share | longest gap |
|---|---|---|---|
| 10 Mbit/s (`lossy_link`) | 10% | 49%, and was 12% | 6 s |
| 100 Mbit/s (`lossy_wide_link`) | 5% | 58% | 3 s |
| 10 Mbit/s | 2%, 5% | 50%, 54% | 3 s, 4 s |
| 1 Mbit/s | 10% | 38% | 8 s |
| 10 Mbit/s, with a round trip of 10 ms | 10% | 44% | 3 s |
| 10 Mbit/s | 20% | **26%** | 21 s |

The simulator has the extra checks too, and gives 59 and 70% for the two cases on three seeds. It has neither QUIC's window nor the retreat.

That left a loss of a fifth under a third, which [was mended next](g9-a-fifth-lost.md).

## Test

`a_link_that_loses_a_tenth_is_used` and `a_wide_link_that_loses_a_twentieth_is_used` in `sim/tests/progress/links.rs`. In `net/src/quic`: `bulk_gets_its_parity_back_where_one_datagram_in_twenty_is_lost`,
`parity_mends_nine_full_groups_in_ten_where_a_tenth_is_lost`, `a_link_that_loses_a_tenth_gets_extra_checks` and `the_time_that_its_own_packets_take_on_a_narrow_link_is_no_queue`. Each failed without its fix.

## Cost

Parity takes up to a third of a link that loses over 1%, and about half at 10%. The simulator counts that when it judges whether a class fits such a link. The CPU of the extra checks was not measured.
They are datagrams with places beyond their group's, which an older node ignores, by reading.

**Attacked.** At 9c99fd2, half a million random datagrams of parity from a session's address did no harm, and a link of 300 ms with 5% loss kept its rate beside hoarders.
**But a neighbour can choose checks that mend nothing, and have the equations solved anew for each repeat of a datagram of 8 bytes.** Nobody is charged for that. 120,000 a second took a relay to 81 and 93% of a core,
and the median wait of a stream over TCP from 13 ms to 230 and 268. With one check fewer, or at c69c06f, the wait did not rise.
That [is mended](c6-parity-that-mends-nothing.md).
