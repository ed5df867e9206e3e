# T3: seeded tests that failed on other seeds, and one that was ignored (partly open)

## How it showed

Four tests of the simulator passed on their own seeds, and failed on one or two of eight others. A fifth was ignored because it failed.

## Cause

| test | cause | now |
|---|---|---|
| the two of `a_checkpoint_that_takes_minutes...` | an honest link of 0.2 Mbit/s was closed, or the checkpoint was late | both pass on seeds 1 to 25. The turns and the search have changed ([G1](g1-unjudged-guarantee.md), [G3](g3-slow-router.md)); which change did it was not traced |
| `the_receivers_last_two_neighbours...` | the last packet's two copies share a last relay. The router prices a shared relay, and does not bar it. All messages are saved | fails on seed 2 of 1 to 9 |
| `a_sniper_is_silent...` | it compares sums, and jitter alone brings from none to 290 strikes on a seed. The sniper added strikes on each of 240 seeds | fails on 3 of 24 runs of ten seeds |
| `the_answer_to_a_flood_counts_over_links_of_half_a_second` | [G9](g9-extreme-links.md) | fails |

## Fix

None for the last three. The second and third break no promise.

## Test

`a_checkpoint_that_takes_minutes_arrives_on_other_seeds` has five seeds that failed before. These are expected to fail: `the_receivers_last_two_neighbours_get_one_copy_each_in_another_mesh`,
`a_sniper_doubles_the_strikes_on_other_seeds`, and the one that was ignored.

## Cost

None.
