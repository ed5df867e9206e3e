# G9: honest chains that are slow, narrow, long or wide get under a third (open)

## How it showed

In the simulator, with no attacker and no fault. The tests are in `sim/tests/progress/links.rs`, and each is expected to fail.

| path | share, longest gap | test | cause |
|---|---|---|---|
| a link with a round trip of 100 ms loses 10% | 17%, 6 s | `a_link_that_loses_a_tenth_is_used` | bulk goes without parity, so each loss stalls the link |
| the same with 5%, at 100 Mbit/s | 32%, 4 s | `a_wide_link_that_loses_a_twentieth_is_used` | the same |
| a link with a round trip of 4 s | nothing in 300 s | `a_link_with_a_round_trip_of_four_seconds_is_used` | a connection is given up after 3 s of silence, and the first ceiling is too low. Real dials also expire after 5 s |
| ten links with a round trip of 1 s each | 20%, 75 s | `ten_links_with_a_round_trip_of_a_second_each_are_used` | no path fits the ceiling, which doubles only after 200, 400 and 800 s |
| 200 relays in a row | 11%, 32 s | `a_path_of_200_relays_is_used` | the same, even with no strike |
| links of 32 kbit/s | 7%, 80 s | `links_of_32_kbit_s_are_used` | class 0 alone sends 48 kbit/s |
| 330 Mbit/s with a round trip of 600 ms | 22%, 4 s | `a_wide_long_link_is_used` | a connection has at most 5.5 MiB under way |
| 4 Gbit/s, with the fast router off | 20%, 0 s | `a_link_of_4_gbit_s_is_used` | the ladder ends at 1 Gbit/s |

## Cause

Patience, buffers and the ladder's ends are constants, and do not follow the path.

## Fix

None yet.

## Test

Those above. `the_answer_to_a_flood_counts_over_links_of_half_a_second` in `trickle.rs` is the ten slow links with only floods passed. It was ignored, and is now expected to fail.

## Cost

None so far.
