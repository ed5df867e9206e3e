# T3: seeded tests that failed on other seeds, and one that was ignored (partly open)

**Found by** the review of 96a3072.

## How it showed

Four tests of the simulator passed on their own seeds, and failed on one or two of eight others. A fifth was ignored because it failed.

## Cause

| test | cause | now |
|---|---|---|
| the two of `a_checkpoint_that_takes_minutes...` | an honest link of 0.2 Mbit/s was closed, or the checkpoint was late | both pass on seeds 1 to 25. The turns and the search have changed ([G1](g1-unjudged-guarantee.md), [G3](g3-slow-router.md)); which change did it was not traced |
| `the_receivers_last_two_neighbours...` | the router never found the second neighbour, or lost it after one loss. Its few probes went to the many untried links round the path that it had. And the test looked at one packet, though a neighbour that has just lost one is rightly left out for a moment | mended. On seeds 1 to 48 the copies are apart for 86% of the last second or more |
| `a_sniper_is_silent...` | the test was wrong. It compared sums of ten seeds, and jitter alone brings some 25 strikes on most seeds and up to 300 on a few | it compares medians, over the ten old seeds and the ten that failed |
| `the_answer_to_a_flood_counts_over_links_of_half_a_second` | [G9](g9-extreme-links.md) | fails |

## Fix

While all copies share a relay, probes look for a way round it, and first at links that have only just failed. A new working set keeps the relays that are in use.

Chaos played only four of the attacks that are aimed at the layers, and never the guarantee alone. Now each seed is also played with all of them but `squat`, which takes real connections.

## Test

`a_checkpoint_that_takes_minutes_arrives_on_other_seeds` has five seeds that failed before. `the_receivers_last_two_neighbours_get_one_copy_each_in_another_mesh` fails without the fix.
`the_whole_system_survives_chaos_with_attacks_that_are_aimed_at_its_layers` plays twelve of the new storms. The one that was ignored is expected to fail.

## Cost

None.
