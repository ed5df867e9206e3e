# C8: a flood of datagrams held up QUIC links

**Found by** the review of 96a3072.

## How it showed

A stranger's 100,000 first packets a second put off a node's own dials by 4 to 15 s. Two processes that flooded a relay with tiny datagrams
held a link that had moved to QUIC at 600 to 1,300 messages a second.

## Cause

Under a flood only first packets that are vouched for were opened, and the answer to a dial cannot be. And all links share one socket,
which the kernel lets overflow.

## Fix

An answer has a shorter connection id, and is opened if it comes from the address of a session. A link whose datagrams are lost to a flood or spoilt by
forged parity [goes back to TCP](g8-back-to-tcp.md). One that is set to `quic` cannot.

## Test

`a_strangers_flood_of_first_packets_does_not_drop_the_answer_to_a_dial` in `quic/tests/mod.rs`. Under the second flood, real processes
went back to TCP and saved 4,700 to 10,000 messages a second. Forged parity was not played.

## Cost

None seen.
