# Nothing crossed a black hole with an MTU under 576 bytes

**Found by** an independent test of the mesh, on real processes.

## How it showed

One link silently dropped packets of over 552 bytes. No message arrived in 160 s, though the manual says that a small MTU needs no setting.

## Cause

QUIC needs 1,200 bytes, and TCP's segments never shrank below 536.

## Fix

Below 536 bytes, three connections in a row that stall within their first 4 KiB halve the segments, down to the 88 bytes that
Linux takes (`tcp/black_hole.rs`). Later stalls don't count there, or outages would shrink the segments of a quiet link.
Ten messages now cross that link in 10 s (one run).

Smaller MTUs than 552 have only the unit test, and one under 128 bytes still carries nothing. Very heavy loss can pass for such a
hole. The connection then keeps its small segments until it ends.

## Test

`segments_shrink_as_far_as_they_can_while_connections_stall_at_their_start` and
`outages_of_a_link_that_carries_little_leave_segments_that_every_host_takes` in `black_hole.rs`.
