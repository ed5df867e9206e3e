# C2: a long retry token hung any node

**Found by** the review of 96a3072.

## How it showed

A neighbour answered a dial with a retry whose token had 1,100 bytes, and 64 pings. The links' thread spun for 29 s, and again at each dial.

## Cause

An acknowledgement never fitted beside the token, so it stayed due, and we sent for as long as the library had something to send.

## Fix

No node asks for a retry, so none is followed. Each session also sends on credit (`quic/credit.rs`): four copies of each frame, an acknowledgement for
each packet, and beyond that 16 KB a second. That mends a relative too: by feigning loss, a neighbour could have one frame repeated without end.

## Test

`a_long_retry_token_does_not_make_a_dialler_send_without_end` and `feigned_loss_buys_few_copies` in `crates/net/src/quic/tests/hostile.rs`.

## Cost

A link that loses more than three packets in four is slowed further. With 5% and 10% of datagrams lost, the lab carried as much as before.

**Attacked.** The first case was played again with real processes, and holds. Feigned loss could still buy [time that was not charged](c6-uncharged-time.md).
