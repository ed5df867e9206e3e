# Nothing crossed a link with a round trip of over 5 s (partly fixed)

**Found by** an independent test of the paths, on real processes.

## How it showed

Over a link with a round trip of 6.5 s, none of 800 messages arrived in 160 s.

## Cause

Both ends gave up a handshake after 5 s, or 10 s for a dial over TCP that had been answered.

## Fix

Each neighbour's attempts get twice as long whenever one has expired, up to sixteen times (`peer/sockets.rs`). A quick handshake
sets that back. A dialler extends only its two oldest attempts, and a callee all, since it cannot tell which the dialler keeps.
Both ends need the fix. A stalled handshake holds its place for longer, but there are no more places than before.

Three runs at 6.5 s delivered 224, 272 and 783 messages.

**Still open.** In the two runs that were looked at, the first message took 125 s. The layers above wait only
`LINK_ROUND_TRIP_MAX`, 6 s, for a new connection's first reply, which is the likely cause. Longer round trips were not tried,
and may still carry nothing. Next: let that wait double with each connection that is given up unanswered.

## Test

`attempts_get_longer_until_a_slow_handshake_fits_and_short_again_after_a_quick_one` in `sockets.rs`.
`a_link_with_a_round_trip_of_eight_seconds_is_used_over_the_real_transports` in `sim/tests/progress/links.rs` is expected to fail.
