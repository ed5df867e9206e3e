# Floods and idle calls

| Test | Change | Reason |
|---|---|---|
| `gossip`: `an_idle_relay_makes_a_call_every_two_seconds_whatever_its_neighbours_say` | It sums a count for each caller. | The bound is the same. |
| `loopback.rs`: `kept_neighbours_that_read_slowly_are_not_cut_off_for_what_they_were_sent` | Each spoke invites the frames that it is sent. | A spoke now closes its own unused dial after 64 uninvited frames. The test is about the hub's bounds, and its load is the same. |
| `machines.rs`: `machines_of_one_core_keep_up_among_flooders` | It is no longer expected to fail. | It passes. |

A second reading, of the diffs alone, finds the first as strict as before and the third stricter. The second is **kinder to the spokes**, which no longer have to bear uninvited frames, but as strict about the hub, which has queued the same load before any invitation. **Accepted.**
