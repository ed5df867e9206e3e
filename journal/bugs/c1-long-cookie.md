# C1: a long TLS cookie aborted any node

**Found by** the review of 96a3072.

## How it showed

A neighbour answered a dial over QUIC with a cookie of 17,000 bytes. The dialler aborted within a second.

## Cause

TLS repeats the cookie, which filled a first packet. The library asserts that none has 16 KiB. The bound of 4 KiB on a handshake held for TCP alone.

## Fix

Every QUIC packet now passes a screen (`quic/screen.rs`) as soon as it is decrypted, and before the library reads it. It lets through only the
kinds of frame that an honest node sends, 256 in a packet, and 4 KiB of each step of a handshake. Anything else ends the connection.

## Test

`a_long_tls_cookie_ends_the_dial_and_not_the_node` in `crates/net/src/quic/tests/hostile.rs`. Without the screen it meets the library's assertion.

## Cost

For all the mends of C1 to C3 and C6 together: a relay on loopback took 1.00 to 1.11 s of CPU for 300,000 messages over TCP, against 0.97 to 1.15,
and 1.38 to 1.45 s over QUIC, against 1.35 to 1.43. That is three runs each, on a busy machine. A newer library that sends other frames needs them in the screen.

**Attacked.** The first case was played again with real processes, and holds. The screen was held against what the library sends, and against a relay of 96a3072 over TCP and QUIC, and cut off nothing honest.
With up to 30% of datagrams lost, 100 ms of reordering, duplicates and pauses, the old and the new transport carried about as much. So they did in the lab at 1% and 5%,
side by side on crowded cores: 744 to 841 messages a second against 673 to 779, and 446 to 627 against 480 to 492. An earlier round at 5% gave 247 to 293 against 286 to 381.
