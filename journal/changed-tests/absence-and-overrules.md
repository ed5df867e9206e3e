# Stories that took absence or an overrule for granted

All are in `testing/trial/tests/recovery`.

| Story | Change |
|---|---|
| `read_errors_that_pass_are_no_loss`, `a_sender_keeps_what_it_has_found_intact...` | They waited for read errors to be called a loss, which was the bug. They now wait for "unreadable". The first also lasts 300 s in place of 9, and demands that no loss is named. |
| `a_lookup_goes_on_below_a_hole...`, `what_is_saved_during_a_lookup_across_a_hole...` | Their first step expected a repeat in a hole to pass uncompared. It must now wait. |
| `an_anchor_that_was_put_back_does_not_overrule...`, `an_overruled_sender_drops_its_unsaved_batches...`, `a_sender_that_comes_back_keeps_the_last_copy...`, `so_it_does_beyond_damage_in_its_own_log` | An earlier order gave up accepted messages that no stop had named. They now demand that stop, and overrule it. |
| `a_true_backup_from_before_there_were_writer_epochs...` | It edits the writer epochs out of the checkpoints and not out of the anchors. The order for `TooOld` also lifted the resulting `Outdated`, which now takes its own. |
| `old_files_that_nothing_verifies_are_kept_until...` | It expected intact files before a gap to be called lost, which was the bug. `old_files_before_gaps...` demands that they are served and never called lost, and still puts a missing file back. |
| Those that now call `vouch`, and `it_begins_though_the_receivers_anchor_was_lost_first` among the groups' | An order for another stop, or for none, also lifted `Unvouched`, which was the bug. They now overrule that stop too. |

The finders' cases for `plain-reader-skips-after-a-rollback` and `senders-allow-plain-forgets-the-rollback` wait for a healthy stream just
after their own reader was refused. They now allow the finding `plain_client_refused` there, and are otherwise unchanged.

A second reader compared the first four rows with their old forms. The fourth had become kinder: it passed with or without the second stop. It now
demands that stop. The others are as strict or stricter. `a_sender_keeps_what_it_has_found_intact...` no longer waits for two copies
beside the read errors, which would now be a false claim, and at its end waits for no hole in place of no loss.
`a_receiver_starts_on_a_full_disk` changed too: it tries 13 sizes of room, among them the old one.

`a_sender_is_fenced_once_a_copy_of_its_disk_has_taken_over` in `plain/storage.rs` sent to the woken sender at once. Now and then that accepted
the message before it had heard of its successor. The later overrule used to give that up unseen, and now rightly stops for it. The test
waits for the fence before it sends. `an_overruled_sender_drops_its_unsaved_batches...` and its neighbours cover the other order.

Another reader compared the latest rows, without running them. Two tests are **kinder,** and remain so. `it_begins_though_the_receivers_anchor_was_lost_first` passes with or without the stop.
`an_overruled_sender_drops_its_unsaved_batches...` no longer demands `AcceptedMissing`, whatever its row says, since the order for `Unvouched` now gives those messages up. The others are as strict.

A third reader ran both. `it_begins_though_the_receivers_anchor_was_lost_first` now demands the stop in all three cases, and
`an_overruled_sender_drops_its_unsaved_batches...` demands `AcceptedMissing` again. Neither is kinder any more.
