# A restart under attack stopped the stream for 4 to 5 s

**Found by** the measurements for issue 86. With 0.5.0 it took 1.4 s.

**How it showed.** As the longest gap of `bench/limits restarts` and of `crash`.

**Cause.** Each start waited 3 s for silent neighbours, since it could not tell a restart from a snapshot. Under attack some neighbour is always silent.

**Fix.** [A note in the machine's memory](../restart-as-a-pause.md) tells the two apart. That entry has the figures, and what is left.

**Tests.** `a_restart_skips_the_wait_for_a_dead_neighbour_only_if_it_is_as_good_as_a_pause` in `crates/scree/tests/plain/withdrawals.rs`, and
`an_endpoint_that_resumes_waits_only_briefly_for_silent_neighbours_unless_another_has_news` in the gossip's simulation.
