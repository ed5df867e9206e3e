# C1: a connection that QUIC closed by itself aborted the node

**Found by** the review of 96a3072.

## How it showed

A callee pinged under the handshake's key 2^23 times. After a call in another name had come and gone, the node aborted.

## Cause

The library closed the connection without a word and freed its number. Our session stayed, and the next call overwrote it.

## Fix

A session ends as soon as its connection is closed, whoever closed it, and before the number is freed. A handshake's key opens 128 packets at most.

## Test

`a_session_that_quic_closes_without_a_word_is_ended` in `quic/tests/mod.rs`, and `a_handshake_does_not_go_on_for_ever` in `crates/net/src/quic/tests/hostile.rs`.

## Cost

None seen.

**Attacked.** The library's ways of closing a connection were read against the code, and nothing was found. The case of four minutes was not played again.
