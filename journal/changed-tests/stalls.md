# Tests changed with the way out of a stall

| test | change |
|---|---|
| `so_it_does_among_hoarders`, `links_of_32_kbit_s_are_used_over_tcp`, `the_receivers_last_two_neighbours_are_found_and_get_one_copy_each` | no longer expected to fail. Seeds and limits are as they were |
