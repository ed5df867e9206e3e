# A new QUIC connection went deaf (K24, K90)

**Found by** the test of damaged datagrams, which stood for 30 s or more in 15 runs of 400. It had since been made to replace a silent connection, as the mesh does.

## Cause

The callee drops the handshake's keys as soon as it has the dialler's last words. If its own confirmation is lost, it repeats that only after 2 s. Meanwhile the dialler repeats its words, which nobody can read any more. Two things followed:

- Each repeat doubled QUIC's one back-off, from a round trip of microseconds. It then applied to the probes for lost data, which start from 25 ms, so those were minutes away.
- The repeats counted as in flight. When QUIC forgot them it did not say so, and our window stayed full with nothing left to acknowledge. That one never ended.

## Fix

A session that holds data, and has sent none for 500 ms and four round trips, sends a ping whatever its window says (`quic/session.rs`). The acknowledgement resets the back-off and gives the true count in flight.
It costs a dead link up to two packets a second, until the mesh gives it up.

## Test

`no_damage_to_datagrams_changes_or_reorders_frames` replaces no connection any more. It went deaf in 7 runs of 150 before the fix, and in none of 250 after.
`a_connection_that_loses_the_end_of_its_handshake_and_its_first_data_gets_going` plays the first cause.
