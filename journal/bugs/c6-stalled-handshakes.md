# C6: stalled handshakes kept a long link from connecting

**Found by** the review of 96a3072.

## How it showed

80 neighbours stalled three handshakes each. An honest link with a round trip of 300 ms took 22 to 167 s to connect, and not 2.

## Cause

The honest dialler had two attempts under way, which was the most. Its oldest made way, and that was the one that it was about to keep.

## Fix

The newest makes way.

## Test

`stalled_handshakes_do_not_end_the_call_that_a_long_link_is_about_to_keep` in `peers.rs`.

## Cost

None.

**Attacked.** The first case was played again with real processes, and holds.
