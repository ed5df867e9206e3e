# Datagrams that came late or twice counted as lost

**Found by** independent tests of the paths and of the mesh, on real processes with no attacker.

## How it showed

Five links of 25 Mbit/s that lose nothing, but spread their delays over 10 ms, carried 7 to 10% of the path. Four links that
deliver each datagram twice carried 14 to 21%. The promise is a third.

## Cause

A check that overtook a piece mended its group, and the reader reported a loss. So did the second copy of a check, once its
group was forgotten. The window took the reports for congestion. It also added checks, which overtook more pieces.

## Fix

For each neighbour's address the mender remembers the latest groups, and the pieces that they lacked (`quic/latecomers.rs`).
A piece that comes after all is taken off the next losses, and a repeated group reports none. No packet waits or is dropped for
this, and nothing changes on the wire. It is the reading end that needs the fix.

Parity is not authenticated. So only a piece that has counted as lost is taken off, once, and at most 64 are saved up.

| real processes, on busy cores | before | after |
|---|---|---|
| delays spread over 10 ms | 7 to 10% | 39, 44 and 55% |
| each datagram twice | 14 to 21% | 81% (one run) |

It costs 1.5 KB for each neighbour.

**Still open.** QUIC itself declares a packet lost once three later ones are acknowledged. One modelled link alone gets 40% of
25 Mbit/s with a spread of 10 ms, 27% with 30 ms, and 8% of 4 Mbit/s with 50 ms. Those thresholds are the likely cause. Making
them follow the spread was not tried.

## Test

`datagrams_that_overtake_each_other_leave_a_line_well_used` and `datagrams_that_come_twice_are_not_taken_for_losses` in
`crates/net/src/quic/tests/lines.rs`, and the unit tests of `parity.rs` and `latecomers.rs`.
`datagrams_that_overtake_each_other_by_far_leave_a_third_of_a_line` is expected to fail.
