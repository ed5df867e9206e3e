# Nothing crossed a link with a round trip of over 5 s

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

The layers above had fixed waits too. They gave a new connection 6 s for its first reply, and flooding replaced any on which 64 KiB had waited for 8 s. The first now doubles with each connection
that is given up unanswered, to 48 s, and the second is at least three round trips. A neighbour that never answers keeps its connection that much longer.

| round trip | before | after |
|---|---|---|
| 8 s, simulated | 1% of the link, with gaps of 78 s | 80%, and no gap over 7 s |
| 8 s, real processes | the first message after 142 s | after 102 s, and all that was offered from 130 s on |
| 20 s, simulated | | the first after 535 s, and then 75% |

**What is left** is the warm-up, since each layer's wait has to fail before it doubles. A path's round trip of a minute remains a limit of the design:
a node must give up on silence at some point, and no link on Earth or to its satellites comes near that.

## Test

`attempts_get_longer_until_a_slow_handshake_fits_and_short_again_after_a_quick_one` in `sockets.rs`, and
`a_link_with_a_round_trip_of_eight_seconds_is_used_over_the_real_transports` in `sim/tests/progress/links.rs`.
