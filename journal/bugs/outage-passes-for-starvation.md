# An outage passed for starvation, so the stream resumed late

**Found by** an independent test of [the brake on the search](search-starves-the-mesh.md), which had caused it.

## How it showed

All links among 96 honest relays fail for 3 to 5 s, and then only those of one new path come back. With real processes, in runs of six such rounds:

| | rounds | the stream resumes after |
|---|---|---|
| cdcd9d7f, which has no brake | 18 | 0.1 to 0.7 s |
| with the brake | 12 | 0.2 to 20 s, and over 2 s in half of them |
| **with this fix,** alternately with the first row | 18 | 0.1 to 0.9 s |

## Cause

An unanswered flood cut the search. So did the flood that ended the outage, which was late because it had waited for its links. After a cut floods are up to 8 s apart,
and a cut takes over a minute to fade. So the next outage met it too.

## Fix

Only late answers space floods out, and only while answers come (`router/effort.rs`).

- An unanswered flood spares only the trials, until the next prompt answer. They would hardly get through where a flood does not.
- A flood that is late only by its waits for links counts neither way. Each hop's report has that time.
- Once neither data nor a flood has been answered for 2 s, floods go at their usual pace, whatever was cut before.

The outages below are 24 or more simulated ones. The starved meshes are real, and each figure is one run's share of 50 s that was over 2 s behind. Five ran at once on a busy host, each with one core for its relays.

| rule | longest wait after an outage | 100 relays on a core | 140 |
|---|---|---|---|
| no brake | 1.7 s | 62% | |
| the brake as it was | 3.9 s | 1, 1, 2, 4, 5, 6, 12% | 0, 100% |
| silence cuts nothing | 3.6 s | | |
| nor do waits for links | 1.7 s | 100% | 100% |
| the same, but silence spares the trials | | | 6% |
| and floods go on after 0.6 s | | 4% | 100% |
| after 1 s | | 9, 14% | 17, 43% |
| **after 2 s** | 1.0 s | 0% five times, 1, 2, 3, 7, 8, 8, **100%** | 100, 100% |

So the wish to act on late answers alone failed: a starved mesh can be wholly silent, and the trials keep it so.

The run that failed with 100 relays had fallen to the other modes in its cold start, which is [still open](search-starves-the-mesh.md#still-open). In 14 starts each, the first message
took over 4 s four times before this fix, and 15.7 s at most. With it that happened nine times, and took 14.0 s at most. Those runs are too few to rule out that the fix makes a bad start likelier.

## Test

`a_lone_path_that_ends_an_outage_is_found_within_two_seconds` in `sim/tests/progress/recovery.rs` was expected to fail. `so_it_is_soon_after_the_relays_were_starved` fails without the third rule.
`an_outage_spares_only_trials_and_leaves_no_cut` is the module's own.

`so_it_does_after_a_long_pause` was expected to fail too, and now passes, but only by its draw. `so_it_does_after_a_long_pause_on_every_seed` shows that bug.

## Still open

For a minute after a flood was truly late, a path that is left at once, with no outage, can take 2 s to find. With 96 real relays on four cores, three of six such rounds took 2.0 s, and one later pause 2.5 s.
cdcd9d7f needed at most 0.5 s, and the brake as it was 25. A shorter silence starves 100 relays again, as the table shows.
`a_sudden_lone_path_is_found_within_a_second_soon_after_the_relays_were_starved` is expected to fail.

## Cost

A starved mesh that is silent for 2 s gets the widest flood every 0.8 s until it answers. No format changes.
