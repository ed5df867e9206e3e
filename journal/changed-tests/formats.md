# Tests that changed with format 4's migration

| test | why | successor |
|---|---|---|
| `mixtures::nor_do_those_of_an_earlier_version_that_go_beyond_the_checkpoint` | it was expected to fail | the same, passing, at either end |
| `mixtures::so_do_early_ones_of_an_earlier_version` | it demanded that ties without a history be believed beyond a gap, which was the bug | `early_verified_extents_of_an_earlier_version_wait_for_the_hash_chain`: the same faults. The reader is told of a loss, and gets the same file's message once the gap's files are back |
| `mixtures::so_do_those_that_an_earlier_version_has_written_beside_an_old_history`, `so_do_those_of_an_earlier_versions_backup_that_is_copied_over_a_folder` | the same | the same names, with that ending |
| `mixtures::nor_do_early_ones`, `a_longer_version_of_a_file_from_before_the_upgrade...`, and the trial's list of registers | `ties` and `ties.history` became `ties.proven` | the same. The bare ties are now written by the test |
| `versions::a_second_upgrade_goes_on_from_the_folders_of_before_the_first` | a matching pair of backups no longer goes on by itself | `..._after_an_overrule`, which first demands the stop |

# Drills and scripts that changed with the withdrawal of standbys

| drill | why | now |
|---|---|---|
| `old-disks`, `reader-ahead`, and others that put a sender's machine back | such a sender demands bookmarks | the same faults, and `--allow-plain-clients`. Where they share `replace_disk`, an empty data folder no longer excuses a loss of accepted messages. `old-disks` also restores data folders alone, with no operator |
| `site-lost` | `member replace` does three steps in one | the same, with that command and `--allow-plain-clients`. The sender that comes back is overruled, since it no longer drops accepted messages by itself |
| `rot-in-the-only-copy` | the ring mends the damage | two rounds in which nothing may be lost, and the two old ones without the ring, ended by an overrule |
| `twins-reinstated` | plain `reinstate` is gone | the twin has its own anchor. The loser stays stopped through a restart, until an overrule |
| `twins-on-own-paths` | fences are no longer stored, and a copy of the anchor is a machine put back | **it no longer demands that the loser stays fenced through a restart,** which only `twins-reinstated` does. The loser comes back by an overrule too |

These scripts of earlier bugs needed a standby, or two backups with no overrule. Their successors are in `crates/scree/tests/plain`.

| script | successor |
|---|---|
| `displaced-sender.sh`, `displaced-receiver-forks.py` | `replacements::a_sender_that_was_overruled...` and the three after it: either end, by overrule and by new key |
| `displaced-receiver-false-end.py` | `replacements::a_displaced_receiver_names_no_end...` |
| `two-receivers-flap.py` | `replacements::a_second_machine_with_a_copied_key...`, for either end, with no new session allowed |
| `unsaved-loss-goes-unreported` | `replacements::a_sender_that_comes_back_names...` |
| `reader-skips-after-rollback.py` | `replacements::a_pair_of_backups_waits...` |
| `going-back-to-an-old-folder-cuts-it` | `versions::going_back_to_a_senders_folder_of_format_2_cuts_nothing` |
| `go-back-after-move`, `old-sender-fences-standby` | the drill `site-lost`, which moves each end away and back while the old machine runs and relays restart |
