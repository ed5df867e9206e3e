# Changed tests: the commit path, and the room for producers

| old | why | successor |
|---|---|---|
| the trial's planted `skipped-sync.patch` | the appender's two syncs have moved | it removes the same two |
| `schedule::tests::a_torrent_begins_well_above_the_rated_load_and_ends_with_it` | zeroing now stops at 20 MB/s | `a_torrent_begins_at_half_the_rated_load_and_ends_with_it`, with rates on both sides of that |
| `greed::no_certificate_takes_all_calls` | there are 16,000 seats, so 10,000 calls would prove nothing | the same, with 16,000 calls on two connections |
| `quota::tests::each_certificate_leaves_room_for_the_next_and_all_comes_back` | a stranger's share is a 28th of a larger budget, which is the same 45 MiB | the same assertions with the new numbers |
