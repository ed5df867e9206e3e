# Tests that changed with format 4's migration

| test | why | successor |
|---|---|---|
| `mixtures::nor_do_those_of_an_earlier_version_that_go_beyond_the_checkpoint` | it was expected to fail | the same, passing, at either end |
| `mixtures::so_do_early_ones_of_an_earlier_version` | it demanded that ties without a history be believed beyond a gap, which was the bug | `early_ties_of_an_earlier_version_wait_for_the_hash_chain`: the same faults. The reader is told of a loss, and gets the same file's message once the gap's files are back |
| `mixtures::so_do_those_that_an_earlier_version_has_written_beside_an_old_history`, `so_do_those_of_an_earlier_versions_backup_that_is_copied_over_a_folder` | the same | the same names, with that ending |
| `mixtures::nor_do_early_ones`, `a_longer_version_of_a_file_from_before_the_upgrade...`, and the trial's list of registers | `ties` and `ties.history` became `ties.proven` | the same. The bare ties are now written by the test |
