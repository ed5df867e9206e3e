# A second reading: the last counts, jitter and further streams

**Summary.** A reader who wrote none of them read each change to a test, script or rig from 46378731 to d9206f27 that had no second reading. None is looser about a lost, repeated or wrong message.
Two hold a regression of the router, which is on record. A deleted script had left a mend without a guard, and a new test now stands for it.

## Counts

[The counts' own record](counted-misses.md) has their rates. The workloads and the limits of a run are as they were.

| test | as strict? |
|---|---|
| `a_dropper_of_one_in_2000_is_named_inside_the_whole_attack` | **No:** 3 of 8 may miss, where none of 3 could. It hides no regression: played again, none of the 8 missed, against the old router's 3 of 33 |
| `a_stream_keeps_up_although_its_nodes_hardly_ever_run` | **No,** and a seed that misses has no bound at all. That is a real stall on 3 seeds in 100, which the old router had too. Neither form checked for violations |
| `live_messages_pass_a_backfill_on_a_link_that_narrows` | **No** for seed 1, which may now wait 7 s. Stricter in that 24 seeds must keep the backfill's share and the bound on what still waits |
| The path of 12 s behind a lent acknowledgement | **No: it holds a regression.** The gap of 30 s is an expected failure, and 40 s is enforced. The share is judged as before, and violations still fail all three tests |
| `the_search_gives_way...`, `it_nearly_always_gives_way_far` | **No: it holds a regression.** A run may have twice the floods and four times the trials. The expected failure cannot swallow a violation, whose message differs |
| The throttles, from 16 to 3 of 24 | Stricter. A seed without a dip has saved over a third, so the dropped count follows from it, and the deleted expected failure had begun to pass |
| The long pause, from 19 to 7 of 40 | Stricter, and the loss of `Router::forget_stall`, at 21, is now caught with room. But its expected failure looks at only 40 seeds, and would find no miss after one change of the router in 23 |

## Links

| test | as strict? |
|---|---|
| `both_ends_of_an_idle_stream_keep_seeing_each_other` | **No,** by design: a resting stream sends a packet in 0.6 s, so 0.3 cannot hold. 0.75 fails if one such packet is missing. `a_resting_stream_whose_path_dies...` holds the 1.5 s at which an end is missed |
| `much-jitter-leaves-under-a-third.py`, deleted | **Nothing guarded its mend.** `a_path_with_much_jitter_is_soon_used` has modelled links, counts from 150 s, and passed while the bug was open |
| `narrow-lines-with-short-queues...py`, from 250 to 125 kbit/s | It is harder on the product, and still isolates the queue: with `--control` five meshes got 34 to 38%, in one play. **250 kbit/s is not wholly mended,** and only the simulator now checks it |
| The rigs' volleys, which no longer take their whole time on both lines | **Kinder,** by up to 0.5 ms a hop, and right: the first datagrams cross while the last leave. Figures from before and after it do not compare |
| The lab's vitals, every 10 s for each 2,500 nodes | **Kinder** to larger meshes, whose cores the looks held up, and a peak of memory can be missed there. No reference workload is that large |

`so_mostly_are_links_with_much_jitter` plays the deleted script's case over the real transports: four links of 8 Mbit/s with 200 ms of jitter, judged from 80 to 160 s. 3 of 12 seeds may miss a third, and none a quarter.

| simulated | share | under a third |
|---|---|---|
| c8e918b0 | 12 to 33% | 6 of 6 |
| d9206f27 | 33 to 42% | 1 of 20 |
| The same, without the patience behind a backlog | 35 to 38% | 0 of 8 |
| Five links, at c8e918b0 | 14 to 21% | 4 of 4 |
| Five links, at d9206f27 | 27 to 35% | **3 of 4** |

So the test guards the outcome, and not the patience, whose gain showed on real processes and does not here. With one more link the bug is still there.

## The rest

| test | as strict? |
|---|---|
| The digest of the format `stream` | Yes. `Condition` gained a variant in its middle, which renumbers the others. It is never stored, and dialect 6 is unreleased, while 0.5.0 speaks 5 and cannot decrypt it |
| `test_grpc_health_is_not_left_standing...` | Yes. It stops the thread that now takes the samples, and its assertions are the same |
| `a_later_charter_that_was_given_by_hand...` | New. With the fix in `Gossip::lacks` taken out, it fails |
| `groups_are_refused`, deleted | Its demand went with the limit. `several_streams/groups.rs` plays what it refused |
| `a_main_whose_log_cannot_be_opened...`, `the_remedy_for_a_damaged_folder...` | Stricter, and the same words, now of the status and not of a failed start |
| `a_right_in_one_stream_opens_no_other` | Stricter: "is not open" no longer passes for allowed |
| `callers_that_say_nothing...`, with 200 callers | Yes. They still exceed the bound on handshakes, which is now 128 |
| Three tests of the page, with the relays' new states | Yes. *Degraded* is wider than *suspected*, but the sentence that suspects the relay is still demanded. Nine marks that are *up* is stricter |
| The metrics that the alerts use, without the providers' | Yes for today's two, which `test_page.py` names. A third would go unchecked |
| The evacuation's spare ports; the witness, the trial and the simulator with further streams; the lab's foretold events | Yes. `main` has the same loads, excuses and random draws, and a relay counts as corrupt from the time at which that was due |
