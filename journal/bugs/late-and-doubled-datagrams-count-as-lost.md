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

**Far reordering.** QUIC itself gave a packet up once three later ones were acknowledged, or after nine eighths of a round trip. The library fixes both when a session is made.
So a session that sees packets only just arrive in time, and others given up, ends, and the link's next one waits for up to five round trips (`quic/reordering.rs`).
That goes by authentic acknowledgements alone. It costs such a link one or two handshakes each way, and slower resends. Raising the wait one step at a time took 25 s, so it now goes by the lag that was seen.

| | before | after |
|---|---|---|
| one modelled link of 25 Mbit/s, spread over 10 ms | 40% | 96% |
| over 30 ms | 27% | 96% |
| 4 Mbit/s, 50 ms | 8% | 75 to 94% |
| 4 Mbit/s, 200 ms | | 30 to 49% |
| real processes, five links of 4 Mbit/s and 50 ms, from 60 to 120 s | 14 and 17% | 28 to 34% |

The last is held down by [the fast router under jitter](g9-jitter.md), which has the first minutes. A slightly earlier build got 54 to 59% from 150 to 450 s.

## Test

The three tests of datagrams that overtake each other or come twice, and `a_link_waits_longer_for_late_packets_only_where_they_are_overtaken`, in
`crates/net/src/quic/tests/lines.rs`, and the unit tests of `parity.rs` and `latecomers.rs`.
