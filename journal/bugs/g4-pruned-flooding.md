# G4, sequel: healed relays on shared lines got 5 to 8% among leeches (partly mended)

**Found by** the author of [reliable flooding](g4-stolen-keys.md#still-open-shared-lines).

## How it showed

The gang has the keys of the only honest path, so only flooding finds it. Each of its relays has eight links on one line, and the corrupt neighbours ask for everything.

## Cause

Flooding feeds every neighbour, and the true successor gets only its part of the line. The earlier attempt fed fewer, and was given up because a gang could then misdirect the mode that the proof rests on.

## Fix

Flooding stays as it is, and a [pruned round](../../crates/mesh/PROOF.md#pruned-rounds) is tried after it. Each relay then feeds only the neighbour that first brought a cumulative ACK. Like the router, that round is held to
flooding's rate, and it spends the credit of the turn that it opens. So a gang that misdirects it gains no longer stall, and does not put flooding off.

All figures are simulated shares from 165 to 240 s. Those over the real transports are from other seeds than the tests'.

| path | links | share |
|---|---|---|
| 14 relays, 1 Mbit/s, leeches | the quick model | 47 to 52% |
| the same among relays that stuff, or that lend ACKs | the quick model | 40 to 48% |
| 14 relays, 1 Mbit/s, leeches | TCP | 42% |
| 6 and 10 relays, 8 Mbit/s | default | 52 to 63% |
| 10 relays, 4 Mbit/s | default | 32, 46 and 48% |
| **14 relays, 1 Mbit/s** | **default** | **13 to 19%**, and 2% without pruning |
| **the same among leeches that race** | the quick model | **6%** |

Four first tries failed:

| rule | result |
|---|---|
| flooding's turns keep their length | 7 to 12%: it still passed for the fastest, and had most of the time |
| a relay that hears no ACK feeds all neighbours in full | 7% at 8 Mbit/s over QUIC: the backlog filled the lines, which kept the ACKs away |
| no pruning after a first ACK that came late | 2% over QUIC: full lines passed for the end of an outage |
| a round that spends its credit has failed, whatever it carried before | 5% on one seed of three at 4 Mbit/s, after one stall of the links |

## Still open

Corrupt neighbours that are quicker with the ACK become the successors. [No choice of neighbours can prevent that](g4-stolen-keys.md#still-open-shared-lines), and such neighbours could as well
[fill the line from outside](g10-gaps-in-the-proof.md). On lines of 1 Mbit/s over QUIC, a pruned round itself carries only about 35%.

## Test

`lines_of_healed_relays_among_leeches_are_used` in `sim/tests/progress/lines.rs` was expected to fail until now. `they_are_used_over_tcp` is new, and so are the two expected failures beside it.
Two tests in `mode/arbiter/tests.rs` bound what a gang gains from the turns.

## Cost

Every second turn of the router after flooding can lose 8 s to a vain round, or up to 22 s on a slow path. A pruned round is marked by the top bit of its number, so no frame changes.
By reading, an earlier relay floods such a round in full.
