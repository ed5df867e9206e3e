# A second reading: runs, busy links and chores

By a reader who wrote none of the changes. The tests were read, and only the last was run.

| Test | Change | As strict? |
|---|---|---|
| `router::coding::where_only_two_paths_keep_apart_they_get_copies` | A junction stands for the crowd, and the case without one is added | Yes, and stricter |
| `router::reputation::tests`, `router::map::tests` | The setup has a `Trust` | Yes. No assertion has changed |
| `select::fallback::tests` | TCP's rate is given as acknowledged bytes, and not as written ones | Yes. The rates and bounds are the same |
| `net/tests/loopback.rs`, `meddling/mesh.rs` | `Input::Busy` is skipped, or matched | Yes |
| `mesh/tests/confined.rs` | It looks 1 ms later | Yes for whom a relay dials. That it does so in the same instant is no longer true, by design |
| `widening::the_routers_own_floods_keep_to_a_part_in_an_outage` | It is no longer an expected failure | Stricter |
| `full_rate::among_nurseries`, `among_baits`, `through_blackouts` | They are new, and their bounds moved before the merge: crossings from 22 to 26, and the first one's wait from 120 to 80 and back | No earlier test is weaker. But the bounds were fitted to this router, and the wait was raised again after a run in which that test had failed |
| `shortcuts.rs`, and two tests of `progress/lines.rs` | They are no longer expected failures | Stricter |
| `both_ends_of_an_idle_stream_keep_seeing_each_other` | The silence may last 0.75 s, and not 0.3. It is sampled 20 times as often | **No,** but it follows from resting, and is still half of the time at which an end is missed. The three tests of hoards beside it are unchanged |
| `a_line_that_was_once_lossy_is_shared_with_tcp` | The links' patience removed it, for a unit test of `LossRate::cluster` | **No.** Nothing else checks the share of a line that has healed. It still passes on that code, so it should stay |
