# The fourth review of changed tests

**Summary.** A reader who wrote none of them compared every test, drill and checker with 5ae2a426, from the diff itself. **Two cases that passed are now expected to fail.** No case was deleted, and no seed changed.
Six others had become kinder. Four have a stricter successor, and the last column says what is still not guarded. This review's author wrote those successors, so it does not vouch for them.

## Regressions

[The merged router](stalls.md) fails both. Their limits are unchanged, and a violation of safety would still fail either.

| test | not guarded |
|---|---|
| `the_path_is_found_among_throttles_and_then_kept_busy` | Any rate in its last three seconds now passes, even none |
| seed 3 of `a_dropper_of_one_in_2000_is_named_inside_the_whole_attack` | That the dropper is named at all on that seed. Seeds 1 and 2 must still pass |

## Kinder

| test | what it had given up | successor | not guarded |
|---|---|---|---|
| the three `mob` tests | They charge 10 MiB for the program, whatever it maps | With `--release` they count the true peak again | CI runs the debug build, so it does not see the program grow |
| `test_nodes_keep_to_their_machines...` | Nothing showed any more that a mesh works under `--machines` | `test_a_mesh_on_machines_becomes_healthy`, which also has a message saved. Ten runs took under 2 s each | Health where each packet costs 1 ms |
| the drill `cut-off` | It allows `few_paths`, which is true there. It still needed a machine that carries over 10,000 messages a second | Two windows must be saved under the full load, which is new. The sender must then be well at 200 a second, and the full load goes on | That the backlog of the full load is worked off, which is a matter of speed |
| `testing/trial/planted/check.sh` | Any story could stand in for the seeds, for any bug. So the seeds could go blind unnoticed | Only `credit-is-forgotten` is left to stories, and only to those on credit. With that bug planted, one of them fails | The seeds do not reach that bug |
| `no_damage_to_datagrams_changes_or_reorders_frames` | It replaces a connection that is silent for 2 s. Frames are judged as before, on another sample of the same damage | None | That a damaged connection recovers or ends by itself. It does not always |
| `so_it_does_after_a_long_pause`, split from a test that was already expected to fail | Its failure may now come after 60 s as well as after 35. In return, the cases of 20 s must pass | None | Any of the longer pauses, while one of them fails |

The new `cut-off` passed eight runs on three shared cores. On one core beside twelve busy loops it passed in 32 s, while that of 5ae2a426 ran out of its 90 s.

The release build, with link-time optimisation and on ext4, keeps the mobs' limits:

| mob | runs | true peak, MiB | limit | the debug build's formula gives |
|---|---|---|---|---|
| 30 over TCP | 6 | 13.6-14.6 | 16 | 0.2-0.4 more |
| 597 over TCP | 2 | 16.9-17.4 | 32 | the same |
| 30 over QUIC | 2 | 18.7-19.6 | 32 | 0.4-0.5 less |

So the release maps 9.6 to 10.5 MiB, and 10 MiB is a fair charge but no upper bound.

## As strict, or stricter

| test | verdict |
|---|---|
| the lab's plain flow | The wait for its first byte counts in the rate, so no lower bound got easier but that of more than nothing |
| `--confirm-as` in `storage.rs`; the digest of `stream`; the mock in `wrap.rs` | They follow the product |
| `recovery/standbys.rs` | Sorted, its lines are the same but for the new modules' heads |
| the sieges, `shown-not-saved` and `refill` | Stricter: a lost data folder excuses nothing |
| the trial's excuse for demanding bookmarks | Stricter: it also takes a cold election |
| `test_a_named_group_holds_back_pruning...`, `follow_with_kafka_python` | Stricter |
| `so_is_one_that_cooks_its_books`, `so_it_does_for_one_of_many_segments`, `test_no_old_offset_comes_from_a_backup_of_the_present_session` | Their cases must pass now |
| `so_it_does_among_hoarders`, `links_of_32_kbit_s_are_used_over_tcp`, `the_receivers_last_two_neighbours...` | Likewise. The last still fails on up to 3 of 20 seeds, by its author's count |
| `a_narrow_line_that_is_not_stated_is_used` | Stricter: it must get a third again before its expected failure counts |
| `a_confirmation_that_the_receiver_has_forgotten_is_repeated` | The same checks. With the sender down, only the client can repeat the confirmation, which is its subject |
| the head of `test_kafka_clients.py` | It prepares the client's library, and excuses nothing |
