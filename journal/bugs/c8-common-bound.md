# C8: hoarders can have a long honest link cut off (partly mended)

## How it showed

It was found by reading, and the tests below confirm who is chosen. It was not played with real processes.

## Cause

A relay's connections hold 6 MiB together, and the one whose bytes stay longest makes way.

1. Those that kept to their share came last, but a share was a 64th, and each neighbour has three connections. Such hoarders could fill the bound.
2. Over QUIC, junk that waits behind a gap counts as turnover. If it turns over faster than an honest link's round trip, that link is the stalest.

## Fix

1. All shares together come to a quarter of the bound, and of the strangers' 1 MiB.
2. **Open.** The transport cannot tell junk from the stream. A link that is cut off twice now [tries TCP](g8-back-to-tcp.md), whose bound is apart and counts only what we
   send. That does not help a link that is set to `quic` or is truly lossy. A bound for each direction would spare the sending side, for 6 MiB more.

## Test

In `hoard.rs`: `hoarders_that_leave_the_stream_too_little_are_over_their_share`, and
`junk_that_turns_over_faster_than_a_long_link_does_not_have_it_cut_off`, which is expected to fail.

## Cost

None seen.
