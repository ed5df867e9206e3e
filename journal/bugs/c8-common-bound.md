# C8: hoarders could have a long honest link cut off

**Found by** the review of 96a3072.

## How it showed

It was found by reading, and the tests below confirm who was chosen. It was not played with real processes.

## Cause

A relay's connections held 6 MiB together, and the one whose bytes stayed longest made way.

1. Those that kept to their share came last, but a share was a 64th, and each neighbour has three connections. Such hoarders could fill the bound.
2. Over QUIC, junk that waited behind a gap counted as turnover. If it turned over faster than an honest link's round trip, that link was the stalest.
3. A packet that waited on several links counted once for each, although it is in memory once.

## Fix

1. All shares together come to a quarter of the bound, and of the strangers' 1 MiB.
2. Connections that a signed packet has ever named have a bound for each direction (`net/src/hoard.rs`): 24 MiB for sending, over both carriers, and 15 MiB behind gaps.
   What comes in counts as turnover only once the machine confirms it as new and verified. All other connections keep the 6 MiB, apart from those.
3. A body counts once (`bodies.rs`).

Neighbours can still have a long link cut off if they fill the rest of a bound with data that moves faster. But that must now be new packets of an endpoint, megabytes of them in each round trip.

## Test

`hoarders_that_leave_the_stream_too_little_are_over_their_share` in `hoard.rs`, `junk_that_turns_over_faster_than_a_long_link_does_not_have_it_cut_off` in `quic/tests/hostile.rs`, and
`kept_neighbours_that_read_slowly_are_not_cut_off_for_what_they_were_sent` in `loopback.rs`. Each failed without its fix.
`kept_neighbours_share_one_bound_over_both_transports` and `what_waits_behind_the_gaps_of_kept_neighbours_is_bounded` show that the new bounds hold.

## Cost

Neighbours can make a relay's transport hold 46 MiB, where it was 7. A relay whose guarantee was busy peaked at 71 MiB with no attack, so the sum is about 123 MB of the documented 128. It was not provoked in a run:
the `mob` tests, which pass unchanged, are of neighbours that no packet names. Each packet takes a lock and two small allocations more on each link. That was not measured.

**Attacked.** Real relays at 9c99fd2, by neighbours that hand over one packet and then hoard: behind gaps, or by asking for answers to old beacons that they do not take.
**That broke the 128 MB.** With the guarantee on a link of 600 ms whose far end paused now and then, 16 such neighbours and three strangers took a relay to 127, 129 and 140 MiB.
It was 99 without the strangers, 85 with no attack, and 60 at c69c06f. The link that paused was cut off up to three times in a run, and never without the attack.
A link that did not pause was not cut off, in either direction. Answers to old beacons do count as turnover in sending, so junk could still do that in principle: eight runs that aimed at it failed, four of them before any bound was reached.
The memory [is mended](c8-relay-over-128-mb.md). `a_relay_tells_its_transport_how_much_it_has_taken` and `among_kept_neighbours_one_whose_bytes_have_stayed_longest_makes_way` have been added since.
