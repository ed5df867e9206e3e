# T2: a sender that restarted with a backlog cut off its own link

**Found by** the drills.

## How it showed

In the drill `shown-not-saved`, and then in the simulator: on a long path, the first link was cut off a few times after the restart.

## Cause

The bounds of the mesh and of the transport were set apart. An origin offered one link up to 48 MiB, and a relay up to 12. The transport cut a connection off at 6.

## Fix

There is one figure, `CONNECTION_BYTES_MAX`. No layer has more than those 12 MiB unconfirmed on a connection, and the transport's [bounds](c8-common-bound.md) are multiples of it.
An origin drops what a link has no room for, as a relay does, and sends it again later. A connection stays under the large bounds after packets have ceased to name it, since it may still be draining.

A connection that is cut off for hoarding is now reset too, as one that overflows was. A stranger meets that bound first.

## Test

`a_sender_that_restarts_with_a_backlog_does_not_cut_off_a_long_link` in `sim/tests/progress/links.rs` was expected to fail, and passes. The simulator's bound on a connection rose with the real one, from 8 to 16 MiB.
`kept_neighbours_that_read_slowly_are_not_cut_off_for_what_they_were_sent` in `net/tests/loopback.rs` has the real transport hold the 12 MiB, over both carriers. `a_connection_that_overflows_is_reset` there failed without the reset.

## Cost

Memory, [as above](c8-common-bound.md#cost). No format changes.

**Attacked.** A real sender was killed twice with a backlog of 8,000 messages a second for 8 s or more, before a first link of 600 ms over QUIC. No link was cut off, and every message came once and in order. But c69c06f cut none off there either.
A long link over TCP was not tried. For the cost in memory, see [the bounds](c8-common-bound.md#cost).
