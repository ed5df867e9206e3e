# C8: a flood of datagrams kept QUIC links from connecting

## How it showed

A stranger's 100,000 first packets a second put off a node's own dials by 4 to 15 s.

## Cause

Under a flood only first packets that are vouched for were opened, and the answer to a dial cannot be.

## Fix

An answer has a shorter connection id, and is opened if it comes from the address of a session. A link whose datagrams are lost to a flood or spoilt by
forged parity [goes back to TCP](g8-back-to-tcp.md). One that is set to `quic` cannot.

## Test

`a_strangers_flood_of_first_packets_does_not_drop_the_answer_to_a_dial` in `quic/tests/mod.rs`. Forged parity was not played.

## Cost

None seen.
