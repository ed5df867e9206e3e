# Tests changed with the work on recovery

| test | change |
|---|---|
| `so_it_does_among_hoarders`, `live_messages_do_not_slow_a_backfill_on_a_path_that_has_become_long` | no longer expected to fail. Seeds and limits are as they were |
| all of `mode/turns/tests.rs` | moved to `mode/arbiter/tests.rs`. Only the type's name has changed |
| `nor_do_they_among_scapegoats_on_any_seed` | no longer expected to fail. Its 24 seeds now run side by side |
| `a_burst_is_followed_by_the_steady_rate`, `allows_a_burst_and_then_the_rate` | moved to `base/src/rate.rs`, with the same figures |
