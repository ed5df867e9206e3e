# C8: a rush on the API's port keeps new clients out

**Found by** the review of 96a3072.

## How it showed

It was read in the code, and then tried: 1,100 silent connections ended an honest client's handshake.

## Cause

Of 1,024 unfinished handshakes, the oldest made way, whoever had begun the others.

## Fix

One from the older half of the largest crowd makes way, drawn by lot (`access/lobby.rs`). Crowds are told apart by whether they have sent the
first message of TLS, then by network, then by address. A rush that greets in TLS from the client's own address, or from 1,024 networks, cannot
be told from the client. That client may then need several tries.

## Test

`greed::a_rush_of_silent_callers_does_not_displace_a_handshake` in `crates/scree/tests/plain`, and the tests in `access/lobby.rs`.

## Cost

While the lobby is full, each new caller costs three passes over it. That was not measured.

**Attacked.** Only by reading the code. What is left costs a new client time, and [breaks no promise](../../docs/security.md).
