# Changed tests: the storage of groups

| old | why | successor |
|---|---|---|
| `group`: `store::tests::vetting_finds_the_dead_batches_in_a_backup_of_two_moments`, and `so_should_a_start_without_it`, which was expected to fail | Tags have replaced vetting | `dead_batches_in_a_backup_of_two_moments_follow_neither_a_later_entry_nor_a_later_snapshot` has the same assertion, and a second mix |
| `store::tests::a_lone_folder_is_left_alone_until_it_is_founded_and_then_keeps_its_tail` | A tail is now handed to `found_with_batches`, which tags it | the same name and assertions |
| `group-sim`: `membership::nor_should_it_before`, expected to fail | It demanded that three machines do not elect, although nothing that they hold can tell them | `if_a_config_goes_back_too_a_retired_roster_takes_no_batch_and_leaves_nobody_current`. They may elect, and count as current among themselves. They must take no batch, and nothing accepted may be lost afterwards. `a_newcomer_counts_only_for_members_whose_config_has_it` shows that the old story's start can no longer come about otherwise |
| `membership::a_retired_roster_elects_nobody_once_the_configs_have_the_new_one` | The first newcomer's config needs the second | the same, and it also checks that nothing is lost |
| `service`: the incarnations that are invalid | They have a type | the same two, and one of another roster |
| the nemesis: `tell_roster` | It gave `handle_roster` a roster that was in no config, which is now against its contract | it installs the roster at one machine, from which others hear it. A disaster no longer installs it everywhere, which is harsher |
| the nemesis: `spare_a_majority` | It chose current members and then gave them a new roster, which can make them recover (seed 107,196) | it gives the roster first |
| eight planted bugs of `group-sim` | Their lines have changed | the same bugs. `register-before-cut` now stores the cut register first, since tags would make its old form harmless to the log. Five are new |
| `sim`: `its_producers_hear_what_is_saved_before_the_backlog_is_through`, expected to fail | The bug is mended | the same, expected to pass |
| `trial`: the model's sender | It follows the product | it is also ready once a receipt covers all that was saved. The properties are the same |
| `trial`: `a_failed_commit_that_a_start_has_seen_is_not_owed`, `a_receiver_that_is_put_back_with_its_anchor_gives_no_positions_that_were_output_to_an_emptied_sender` | A sender now has answers for the producers in its backlog, whose names those worlds did not know | the same, with those names as guests |
