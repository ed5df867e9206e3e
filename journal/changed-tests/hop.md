# Tests that changed with shared signatures

| test | why | successor |
|---|---|---|
| `formats::each_version_is_written_as_it_always_was` | links went to version 4, and packets to 3 | the same, with new digests for `connection` and `frame` |
| fuzz `relay`, `check_record` | it took the last frame for the record, and a statement now follows it | the same, on the last frame that is no statement |
| fuzz `relay`, `Watch` | it learnt of each packet from its statement | it learns from `Taken`. It also demands a statement within 64 packets and for the last one, and compares statements in both orders |
| fuzz `relay` and `port`, hostile takers | they answered with one frame | they send `Taken` and a statement, which `relay`'s may also withhold |
| `a_thief_spends_none_of_the_true_upstream_nodes_answers_and_is_cut_off_alone` | it expected `Custody` as the confirmation | the same, with `Taken` |
| attack `forge` | one spoilt statement in 32 would now seldom be the one that is checked | one in 2 |
| attack `cook` | it waited for the statement that named a lost packet | it waits for the next one to that giver |
| attack `alibi` | a fourth excuse has become possible | it also confirms a packet and withholds its statements until the giver's deadline |
| `sinkholes_hold_the_stream_up_only_briefly_among_600_relays_on_two_cores`, which is expected to fail | with the cheaper check its one seed had a gap of 2.9 s, against a limit of 3. The bug is not mended: seeds 2 to 4 have 6.0, 1.8 and 1.9 s | the same limit on seeds 1 to 4, still expected to fail |
