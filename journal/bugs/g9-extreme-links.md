# G9: honest chains that are slow, narrow, long or wide get under a third (open)

## How it showed

In the simulator, with no attacker and no fault. [Lossy links](g9-lossy-links.md) have a file of their own. The tests are in `sim/tests/progress/links.rs`, and each is expected to fail.

| path | share, longest gap | test | cause |
|---|---|---|---|
| a link with a round trip of 4 s | nothing in 1,200 s | `a_link_with_a_round_trip_of_four_seconds_is_used` | a connection is given up after 3 s of silence, and the first ceiling is too low |
| ten links with a round trip of 1 s each | 20%, 75 s | `ten_links_with_a_round_trip_of_a_second_each_are_used` | no path fits the ceiling, which doubles only after 200, 400 and 800 s |
| 200 relays in a row | 11%, 32 s | `a_path_of_200_relays_is_used` | the same, even with no strike |
| links of 32 kbit/s | 7%, 80 s | `links_of_32_kbit_s_are_used` | class 0 alone sends 48 kbit/s |
| 330 Mbit/s with a round trip of 600 ms | 22%, 4 s | `a_wide_long_link_is_used` | a connection has at most 5.5 MiB under way |
| 4 Gbit/s, with the fast router off | 20%, 0 s | `a_link_of_4_gbit_s_is_used` | the ladder ends at 1 Gbit/s |

## Cause

Patience, buffers and the ladder's ends are constants, and do not follow the path.

## Fix

A real dial expired after 5 s, and needs two round trips. One over TCP that has been answered now has 10 s. That is not enough by itself.

Tried and not kept, each on one seed:

| change | result |
|---|---|
| patience that doubles with each connection in a row that confirms nothing, up to 24 s | the link of 4 s: 14%, and 85% from 700 s on. With real processes the first messages were saved after 220 s. But a sender that loses its disk among scapegoats had a gap of 34 s |
| that, and a first ceiling of 8 or 16 s | the link of 4 s: 79 or 67%, with a gap of 64 s. The ten slow links fell to 1% |
| a first ceiling of two or six times the shortest path's allowances | 200 relays: 7 or 19%, with a gap of 29 s. A full packet there has 25 KB, and needs 40 s for its 201 links |

Raising the ceiling to the fast router's round trip was not built: a gang could then have it raised in any short outage. Nothing was tried for the narrow and the wide links.

## Test

Those above. `an_answered_dial_has_time_for_two_round_trips_of_four_seconds` in `net/src/peer.rs` shows the part that is mended.
`the_answer_to_a_flood_counts_over_links_of_half_a_second` in `trickle.rs` is the ten slow links with only floods passed. It was ignored, and is now expected to fail.

## Cost

A stalled dial holds its place twice as long. No format changes.
