# Relays that pass a trickle kept drawing the data (partly open)

**Found by** `the_path_is_found_among_throttles_and_then_kept_busy`, which [had passed before](../changed-tests/stalls.md).

**How it showed.** On 24 of 45 seeds the rate dipped in the last three seconds, and on 9 the stream was still behind after 12 s.

**Cause.** While much is lost, risks cost up to 40 times as much, but strikes did not. A throttle's trickle and probes clear its risk, so data kept going back to it.

**Fix.** While much keeps being lost, strikes count as risk.

| on 30 further seeds | dip | behind |
|---|---|---|
| before | 18 | 6 |
| a weight of 1 | 6 | 0 |
| a weight of 4 | 5 | 0 |
| 2, and a larger search | 4 | 1 |

A weight of 2 lengthened the first gap among scapegoats to over 0.4 s on two seeds of 47, and the waits of a mesh on one core. So it is 1, and sets in only after about a second of heavy loss. That form was not run on those 30 seeds.

**Open.** A relay that has carried the stream can turn at any moment. The test's own seed then dips for five seconds, so it was expected to fail. It is now [a count](../changed-tests/counted-misses.md#two-counts-are-tightened), and the later router dipped on none of 48 seeds.

That was put down to [the brake on the search](search-starves-the-mesh.md), but the seed dips in the same five seconds with the brake switched off. A trace shows at most 100 trials a second meanwhile, since the throttles' trickle counts
as delivery and shrinks the search. But a search that shrinks only at four times that rate does no better. It finds a first path sooner, and loses it as often.

| on seeds 1 to 24 | dip |
|---|---|
| as it is | 9 |
| without the brake | 11 |
| with the larger search | 10 |
| both | 13 |

With [the new router](../runs-and-shadows.md) the rate dips on none of 48 seeds, and [the test demands more](../changed-tests/counted-misses.md#two-counts-are-tightened).
