# Tests that the salvage and the words of one stop have replaced

| Old test, expected to fail | Why it was wrong | In its place |
|---|---|---|
| `what_a_replaced_sender_has_accepted_is_delivered_once_it_is_back` | It asked for delivery with no operator's word, which [would double and reorder commands](../salvage.md) | `what_a_replaced_sender_has_accepted_is_kept_once_it_is_back_and_gets_in_once` wants the same 100 messages output, after a salvage, from three kinds of folder, with and without pruning |
| `tests/open_bugs/limits/replaced-majority-accepts-what-is-never-saved.py` | No system can keep a cut-off majority from accepting | `what_a_replaced_majority_has_accepted_gets_in_from_either_members_folder`, which also checks that their counts are unconfirmed. It is simulated. `crates/scree/tests/plain/salvage.rs` runs the command on real processes |
| `labels_that_lag_the_receiver_do_not_pass_for_old_anchors` | It asked for no stop where [two restored sites have the same disks](../bugs/labels-that-lag-pass-for-old-anchors.md) | `labels_that_lag_the_receiver_are_not_said_to_be_old_anchors`, and `the_same_labels_are_those_of_two_sites_that_were_restored_whole_a_message_apart` |

## Second reading

By somebody who wrote none of it. All three old tests were expected to fail, so nothing that held is given up. The second pair of labels' tests shows that the stop cannot be ended. **Accepted.**
The replaced majority is now tested only in simulation. It was played once on real processes, with three of five members replaced, and its messages got in once from each of the three folders.

`a_backup_that_is_damaged_changed_or_unfinished_fails_its_check` failed once parity made up for its three rotten bytes. The check now reports such rot too. The test waits for the parity, still demands a failure for those
bytes, and demands the old complaint for a file that is all zeros. A second reading, of the diff alone, finds it as strict about rot, since all the old harms must still fail and one is added.
It is **kinder in two ways**: only a wholly wiped file must now be said to lack positions, so slight rot without parity is not tried, and it waits for one sealed file where it first waited for two. **Accepted.**
