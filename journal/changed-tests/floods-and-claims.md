# Floods and claims

| Test | Change | Reason |
|---|---|---|
| `gossip`: `it_waits_a_round_trip_if_all_answer_and_a_bounded_time_for_a_change_that_never_comes` | A claim or a forged block must cost 3 s, and not 20. | That was the defect. A new test demands 20 s for a true proof. |
| `gossip`: `an_idle_relay_makes_a_call_every_two_seconds_whatever_its_neighbours_say` | It sums a count for each caller. | The bound is the same. |
| `loopback.rs`: `kept_neighbours_that_read_slowly_are_not_cut_off_for_what_they_were_sent` | Each spoke invites the frames that it is sent. | A spoke now closes its own unused dial after 64 uninvited frames. The test is about the hub's bounds, and its load is the same. |
