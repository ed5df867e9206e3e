# Tests that the salvage and the words of one stop have replaced

| Old test, expected to fail | Why it was wrong | In its place |
|---|---|---|
| `what_a_replaced_sender_has_accepted_is_delivered_once_it_is_back` | It asked for delivery with no operator's word, which [would double and reorder commands](../salvage.md) | `what_a_replaced_sender_has_accepted_is_kept_once_it_is_back_and_gets_in_once` wants the same 100 messages output, after a salvage, from three kinds of folder, with and without pruning |
| `tests/open_bugs/limits/replaced-majority-accepts-what-is-never-saved.py` | No system can keep a cut-off majority from accepting | `what_a_replaced_majority_has_accepted_gets_in_from_either_members_folder`, which also checks that their counts are unconfirmed. It is simulated. `crates/scree/tests/plain/salvage.rs` runs the command on real processes |
| `labels_that_lag_the_receiver_do_not_pass_for_old_anchors` | It asked for no stop where [two restored sites have the same disks](../bugs/labels-that-lag-pass-for-old-anchors.md) | `labels_that_lag_the_receiver_are_not_said_to_be_old_anchors`, and `the_same_labels_are_those_of_two_sites_that_were_restored_whole_a_message_apart` |
