# A second reading: runs, busy links and chores

By a reader who wrote none of the changes. The tests were read, and not run.

| Test | Change | As strict? |
|---|---|---|
| `router::coding::where_only_two_paths_keep_apart_they_get_copies` | A junction stands for the crowd, and the case without one is added | Yes, and stricter |
| `router::reputation::tests`, `router::map::tests` | The setup has a `Trust` | Yes. No assertion has changed |
| `select::fallback::tests` | TCP's rate is given as acknowledged bytes, and not as written ones | Yes. The rates and bounds are the same |
| `net/tests/loopback.rs`, `meddling/mesh.rs` | `Input::Busy` is skipped, or matched | Yes |
| `mesh/tests/confined.rs` | It looks 1 ms later | Yes for whom a relay dials. That it does so in the same instant is no longer true, by design |
| `widening::the_routers_own_floods_keep_to_a_part_in_an_outage` | It is no longer an expected failure | Stricter |
| `full_rate::among_nurseries`, `among_baits`, `through_blackouts` | They are new, and their bounds moved before the merge: crossings from 22 to 26, and the first one's wait from 120 to 80 and back | No earlier test is weaker. But the bounds were fitted to this router, and the wait was raised again after a run in which that test had failed |
