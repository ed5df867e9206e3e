# The tests that lost lines from c8e918b0 to 8563b128

**Summary.** A reader who wrote none of them found no check for a lost, repeated or wrong message looser, beyond what the files beside this one record. Five tests that were new in that time had been eased
without a record. Four are tightened here, and one cannot be.

**How.** Every hunk that removes a line from a test, a test module, a rig or the CI scripts was read, except in `testing/*/planted`. Deleted files were only matched with their records. A script also listed each assertion that came and went
between the two commits, and most of those changes were read in their commits.

| test | what it had given up | now |
|---|---|---|
| `a_rollback_of_format_5_still_refuses...` | It looked at the first position, where it had counted four lines | Positions 5 to 8, and no more |
| `its_farewell_is_void_once_it_has_run_again...` | That the old holder no longer counts | Demanded again, at each of its 12 steps |
| `the_last_folder_of_both_groups_mends_its_own_rot` | One mended file, where it had asked for two | As many as have rotted |
| `a_long_resend_is_compared_with_the_log...` | 50 reads of the disk, for 30 | 35. It takes 33, so **the first bound fails** |
| `the_router_gets_crowded_machines_back...` | It has 20 machines, where it had 10 | **Left so.** With 10 it saves 149 of 2,200 messages. `the_routers_own_floods_keep_to_a_part_in_an_outage` is the expected failure for that mesh |

The two last mends of races, 40046545 and 8563b128, changed only set-ups and are as strict. The tests of widening wait 144 s for the whole mesh, where they waited 64, as [the design](../confining-the-fallback.md) now does.
The expected failure `every_such_dropper_is_suspected_by_its_fourth_drop` would now be content with a set. The tests of a proof in gossip, and of a long frame's quiet packets, went with their mechanisms.

## Set-ups that could race

No demand changed. None of these races was seen to happen, apart from those two.

| it now waits until | tests |
|---|---|
| A file is sealed, before it is harmed | `rot_in_the_only_copy...`, the two of `harm_a_file_and_lose_the_other_copy`, `files_that_go_under_a_running_end...`, `a_fenced_sender_with_the_only_copy...`, `test_a_standby_needs_nothing_that_was_confirmed...` |
| The sender's anchor has noted the messages as saved, before both folders are put back. Until then it would bring them back, and no stop would be due | Both `..._a_history_that_was_rolled_back`, `a_second_upgrade_goes_on...`, the two that call Kafka's `roll_back`, and `test_a_standby_is_refused_after_a_rollback...`, which has its single commit again |

No status shows that note, so the tests read it from the anchor's `reach`.

**A second reader** read the commit that made these changes. The four tightened tests demand more than before, and the waits remove no assertion. One set-up is kinder by design: no test now restores both folders in the moment
before the anchor's note, where nothing is lost and no stop is due. The crowded machines' test stays looser, as the table says. The search of the whole range was not repeated.
