# Tests that changed with the rules of admission

[The rules](../admission.md) withdraw the standby on a copied key, and the pair of backups that goes on unattended. Names without a file are in `recovery/standbys.rs`.
The trial's overrule also allows plain clients, since its producers give no bookmark.

## Expected failures

| test | successor |
|---|---|
| `two_displaced_machines_do_not_go_on_with_each_other` | The same name, for either order, with new keys and with overrules. The old faults, both standbys at once, end in a stop in `two_standbys_at_once_do_not_go_on_with_each_other` |
| `a_displaced_sender_backfills_no_receiver_that_has_lost_its_anchor_too` | Passes, under the old key and a new one |
| `a_displaced_sender_gives_a_plain_producer_no_old_count`, in `clones.rs` | The old count is a limit of any system. `a_message_that_is_numbered_from_an_old_count_never_passes_for_saved` demands the successor's refusal |
| `a_refusal_outlasts_the_receivers_disk_although...`, in `readers.rs`; `nor_does_the_receivers_status_show_its_stop`, in `histories.rs` | Pass unchanged. What is left of the second has a new expected failure |

## The same demands after one more step of the operator's

| tests | step |
|---|---|
| All that use `displace_sender`, `displace_receiver`, `start_clone` or a standby receiver; `an_overruled_sender_drops...`, `an_overrule_covers_only...`, `a_power_cut_lets_no_recent...`, `a_sender_that_comes_back...` and its sequel, `the_anchor_of_another_stream...`, `..._that_has_lost_its_anchor` | The machine is overruled in |
| `a_sender_needs_no_operator...`, `a_standby_on_a_backup_from_the_last...`, `they_are_named_also...`; in `mixtures.rs`, `a_slow_backup_with...` and `a_rollback_names...` | The machine without an anchor gets a new key. In one case of the last, the stop is now `Unvouched`. Without the sender's anchor it names the rollback from position 1, since nothing proves the front unchanged |
| `two_new_senders...`, `a_sender_that_cannot_get_through...`, `a_sender_outlasts...`, `the_claim_of_a_dead_clone...`, two of `a_displaced_receiver_names_no...` | The second machine has a copy of the anchor, or it would be refused and test nothing. The last two overrule the sender as they restart it |
| All of `histories.rs`; the rollbacks of `mixtures.rs`; `a_pair_of_backups_goes_on...`, `saved_messages_that_go...`; in `plain`, `a_reader_does_not_go_on...` and `a_second_upgrade...`; the rollback in `test_client.py` | The rollback is overruled. All but the last demand the stop first. `such_a_history_is_taken_only...` takes either of two stops |
| In `accepted.rs`, three with a lost note or another anchor; in `pruning.rs`, those of `read_at_a_full_receiver` and `world_with_the_only_copy_damaged` | An overrule, or leave for plain clients. The anchor that was put back must also name the message that it saw accepted |
| `a_reader_shows_up_a_rollback...` and `a_reset_that_only_a_backup...`, in `readers.rs` | The anchors go too, since a kept one now prevents the case |
| In `plain`, `a_new_root_key...`; `an_anchor_in_the_data_folder...` | The anchors are carried over; the receiver's is made like one of format 3 |

## Other demands

| test | now |
|---|---|
| `a_displaced_sender_refills_no_empty...`, `a_displaced_receiver_refills...`, `a_sender_that_has_stopped...`, `an_old_sender_takes_over_from...`, `an_old_sender_with_a_backlog...`, `a_standby_sender_that_has_holes...`, both `a_standby_receiver_gives...`, `of_two_receivers...`; `a_fenced_sender_stays_fenced...`; `a_stray_sender_of...`; in `plain`, `a_sender_is_fenced_once...` | The same faults end in a refusal of that machine, where they ended in another stop |
| `an_old_sender_takes_over_only_once_the_receiver_has_been_refilled` | `an_old_sender_is_refused_while_the_receiver_is_backfilled`: it never does |
| `an_old_sender_does_not_fence_one_that_is_paused...` | **Weaker in one case:** a replaced receiver that hears the old sender first may show `Unvouched` in its status. No reader is sent away, as before |
| Both `a_fenced_sender_takes_the_stream_back...`, `a_sender_with_a_copy_of_the_last_ones_anchor...`, `a_receiver_that_has_what_its_standby_lacks...`; in `plain`, `a_fenced_sender_with_the_only_copy_starts_again...` | **Withdrawn:** no fence lifts itself. Both `a_fenced_sender_that_is_overruled...`, `a_sender_that_a_copy_of_its_anchor...`, the same name, and `..._mends_the_loss_once_it_is_restarted` demand that the loss is reported, and is mended after an overrule or a restart |
| `a_fenced_sender_with_the_only_copy_is_reinstated...`, in `clones.rs` | One overrule, where it took `reinstate` and then an overrule |
| `two_receivers_that_have_both_lost...`, `a_receiver_that_is_paused_twice...` | The one that was left stops, and the sender never goes back to it |
| In `pruning.rs`, `a_full_disk_is_cured_although...`; `a_restored_receiver_that_fills...` | Both depended on the dice, which a change of the protocol draws anew. The first has a new key, leaves the sender running, and is given the room of one spare, where the dice left 86 bytes. The second sends fillers, where the dice drew more than the whole disk |

## Rigs

| | change |
|---|---|
| The trial | Keeps clones, standbys, displacements and ambushes, and adds machines that are replaced or put back. Its operator overrules only after a change of machines. Any `rolled_back` fails the seed, and so does a demand for bookmarks without a change of machines, or for marks before the first overrule. A dismissed process repeats no status. Marks are waived only once all is healthy (seed 31013569), and a receiver that takes the place of a dismissed one is restarted (seed 60001010) |
| The handshake's model | No withdrawals, and no stored fence: a restarted clone whose accepted messages were replaced stops, as in the product. `OvertakesSuccessor` takes the place of `NoRise` and `NoFreeEpoch` |
| The anchors' model | Runs `Meeting::check`, and also loses whole machines. `JoinsAtOnce` and `AnchorsEarly` went with the rule on folders' generations; four flaws are new |
| Planted bugs | Three are written for the new code |
| `fuzz/tests/formats.rs` | The digest of version 10 |
| The drill `shown-not-saved` | On a snapshot, which can be torn, a read may end in the refusal at a hole. The witness waits for that |
