# Tests changed with the check of false pleas

| test | change |
|---|---|
| `a_dropper_that_picks_packets_for_idle_links_is_named_in_a_siege`, `a_dropper_that_pleads_a_detour_to_an_accomplice_is_named_in_a_siege` | the second is no longer expected to fail. Seeds and limits are the same, and the seeds run side by side |
| `Fan::lose` in `droppers.rs` | calls the two functions into which `handle_missing` was split. The checks are the same |
