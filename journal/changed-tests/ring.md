# Tests that changed with the ring

Most demanded a stop or a warning where an accepted message had lost its only copy. Their successors do the same harm, and demand the message. Names without a file are in `recovery/accepted.rs`.

| test | why | successor |
|---|---|---|
| `a_stray_write_over_the_last_record...`, `read_errors_during_one_start_do_no_lasting_harm`, the four `the_last_file_is_missed...`; in `damage.rs`, `damage_to_a_message_accepted_just_before_a_power_cut...` and the three on bad sectors at the end of the sender's log | each demanded a stop | `the_ring_makes_up_for_any_harm_to_the_log`: 19 harms, on an open, a sealed and a new file, after a kill or a power cut. `harm_to_both_is_not_passed_over_in_silence` does them to both copies |
| `an_idle_sender_notices_that_its_open_file_was_deleted_or_emptied` | the second half demanded a stop | `an_idle_sender_puts_back_an_open_file_that_was_deleted`, without the ring, and `harm_to_the_log_of_a_running_sender_loses_nothing` |
| `the_last_file_is_not_missed_if_all_in_it_was_saved` | | `harm_to_the_end_of_the_log_stops_nothing_if_all_was_saved` |
| `accepted_messages_that_go_with_a_folder_are_named`, `they_are_named_before...`, `a_backup_without_the_last_file...`, `a_backup_with_a_gap...`, `a_backup_that_is_restored_over_the_last_file...` | each demanded that messages be lost | `accepted_messages_outlast_any_backup_of_the_data_folder` and `..._an_empty_folder_and_one_from_long_before` |
| `no_crash_leaves_a_second_tag`, `a_folder_without_its_last_file_and_its_tag_is_just_a_slow_backup` | there is no tag | `a_power_cut_at_any_step_of_a_commit...` |
| `nothing_is_accepted_into_a_file_that_was_deleted_or_replaced`, `damage::damage_to_unsaved_messages_is_reported_at_every_start`, and in `pruning.rs` those on a damaged only copy | the ring would make up for the fault | the same, with the ring removed too |
| `pruning::a_damaged_sender_goes_on_with_an_empty_receiver` | it was expected to fail | the same, passing, and all is read again |
| `damage::the_anchors_note_is_put_back_if_it_is_removed_or_rots` | the note has moved | a bit flips in each of its four pages |
| six places in `mixtures.rs` that make a dead branch | emptying the sender's folder no longer makes one | the commit reaches the log alone (`without_the_anchor`) |
| `requests::the_receiver_signs_for_no_front_of_a_request` | it inferred that from the request being lost | it looks at the receiver's receipt and log, and then demands the whole request |
| `pruning::world_with_a_full_disk` | one more job moved the dice, which drew a message of 64 KiB for a disk of 40 KB. No pruning can cure that. The note has also grown to 20 KiB | a backlog of as many messages, of a fixed size, and 20 KB more to prune |
| `hold_receipts_back` | it cut the note short | it writes that short note of format 3, and removes the ring |
| the log's `no_run_of_failed_writes...` and `an_appender_leaves_a_file...` | `Appender::vouch` is gone | they demand the same of each commit of a vouching appender |
| the trial's checker | it excused what was accepted at each change of the sender's data disk | it excuses only a change of anchor. Syncs of the anchors now fail too |
| `storage::overruling_finds_an_anchor_that_is_kept_with_the_data` | no anchor stays there | `anchor::an_anchor_in_the_data_folder_is_moved_out_by_the_first_start` |
| the drill `rot-in-the-only-copy` | it demanded a stop, and excused the accepted messages | the same rot, with nothing excused |
| `standbys::nothing_is_saved_that_an_anchor_has_failed_to_note` | it waited for the drain under load, and so for a moment at which nothing happened to be under way | the load ends before the drain |
