# C8, sequel: no bound had what kept TCP connections hold beside their queues

**Found by** the author of [the fix for a relay's 128 MB](c8-relay-over-128-mb.md), by reading.

## How it showed

On real sockets, 64 neighbours with two kept calls each had a relay hold 17 MiB of frames that had only begun, for as long as the calls were kept. With a dialled connection each that is 25 MiB,
and what is encrypted ahead for a neighbour that does not read can come to 37 MiB more. The bounds that were counted leave 17 MiB of the 128 MB. No whole relay was driven over that limit.

## Cause

Both were bounded only for connections that are not kept. The bound on receiving had only QUIC's sessions, and the one on sending only frames that were not yet encrypted.

## Fix

Each of the two bounds now has all that kept connections hold in its direction, over both carriers (`net/src/dual.rs`). As before, the one whose bytes stay longest makes way. So the sum of 105 MiB has them too.

## Test

`frames_that_have_half_come_count_on_kept_connections` and `what_is_encrypted_ahead_counts_on_kept_connections` in `net/tests/loopback.rs`. Both failed without the fix.

## Cost

The bounds fill a little sooner. Half a frame from each of 64 honest neighbours takes 8.5 of the 15 MiB for receiving at the worst. No format changes.

**Attacked.** With 24 neighbours set to hold half frames beside the earlier hoarders, a relay peaked at 99 and 102 MiB, against 110 at 6990b8f. Its paused honest successor was cut off three times a run, against five.
