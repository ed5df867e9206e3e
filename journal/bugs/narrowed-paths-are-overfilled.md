# Long paths that have narrowed are overfilled again and again (open)

**Found by** [a new draw](../changed-tests/draws-of-format-5.md) of `delivery_recovers_on_short_and_long_links`.

**How it shows.** Two paths of three links of 40 ms narrow to 0.2 Mbit/s each. From 26 to 56 s later, 13 of 48 simulated seeds save under half of both. The worst saves 37%, so promise 4 holds.

**Cause.** It was taken for one path that goes unused, but in four traced seeds both carry data. In three the router keeps the turn, and its rate collapses about every 8 s.
In the one that was followed packet by packet, it gives a path 45 KB in half a second, which is nearly 2 s of its capacity. The packets miss their deadlines, the honest links are blamed, and all is sent again.
A link's window leaps whenever one packet meets no queue, to a size that counts the queues on the path's other links. The fourth seed is in a turn of flooding, which gets no more than one path's worth.

**Tried,** in `router/delays.rs`:

| a window grows | misses of seeds 1 to 24 | worst |
|---|---|---|
| as it does | 7 | 37% |
| under 64 KB, by at most what is delivered | 4 | 38% |
| under 64 KB, by the rate of what is under way | 5 | 38% |
| by the round trip without others' queues | 4 | 38% |

None ends it or lifts the worst seed, and each changes every narrow link's window. So none was kept.

**Test.** `both_narrow_and_long_paths_are_used_on_every_seed` in `sim/tests/narrowing.rs` is expected to fail.
