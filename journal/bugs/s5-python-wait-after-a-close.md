# S5, sequel: the Python client waited longer after a plain close

## How it showed

A tester of the clients found it. After two young connections were closed, a silence took the Python client 21 s to notice, and the Rust client 6.

## Cause

It doubled [its wait for a ping](s5-longest-message-on-a-narrow-line.md) by the age of the call alone.

## Fix

The error must also speak of a timeout. grpcio tells a silence from a close only in its words.

## Test

`test_a_young_connection_that_is_merely_closed_does_not_lengthen_the_next_wait`, which failed without the fix. It and the test of a narrow line pass with the oldest and the newest grpcio.

## Cost

If a later grpcio changes those words, the wait no longer grows. The test of a narrow line would show that.

**Attacked.** After two plain closes, both clients noticed a silence in about 6 s. On a line that the kernel held to 40 kbit/s, with a short and a long queue, the reader got the longest messages as soon as it did before. One run each, without TLS.
