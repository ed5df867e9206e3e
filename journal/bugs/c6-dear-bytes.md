# C6: a trickle starved the honest links

**Found by** the review of 96a3072.

## How it showed

8 Mbit/s of one-byte pieces over QUIC left 110 to 220 messages a second. TLS key updates from five neighbours left about 500.

## Cause

A turn was bounded by bytes, and a peer chooses what its bytes cost. An honest link got 192 KiB a turn, however long that took.

## Fix

Each connection is charged the thread's CPU time that it takes, and pays with the frames that it brings (`turns.rs`). Those that owe least go first, and
unpaid time gets 1 ms of a turn. The rest wait. Nobody is cut off for time, and a pause or a busy machine is not charged.
The two attacks themselves end the connection: over 256 frames in a QUIC packet, and over four TLS records that bring nothing.

## Test

`wasters_leave_honest_links_their_share_however_many_they_are` in `turns.rs`; `a_packet_of_one_byte_pieces_is_refused_unread` and
`a_backlog_of_dear_packets_neither_stretches_a_turn_nor_grows_without_bound` in `crates/net/src/quic/tests/hostile.rs`; `a_neighbour_that_keeps_changing_its_key_is_cut_off` in `loopback.rs`.

## Cost

See [the long cookie](c1-long-cookie.md) for CPU. Up to 1 MiB of QUIC packets may wait for their turn. What the machine does with a frame is charged at a flat 1 µs.

**Attacked.** Both first cases were played again with real processes, and hold. [Three other ways](c6-uncharged-time.md) to take time were found.
