# Tests that changed with the rules for parity and room

| test | change | reason |
|---|---|---|
| `parity_outlasts_a_cut_and_goes_with_its_segment` in `log/tests/parity.rs` | Its end demanded that a start removes parity whose file is missing. `the_parity_of_a_file_that_is_away...` now demands that it stays until pruning has passed it, and goes then | The old demand was [the bug](../bugs/parity-does-not-follow-its-file.md) |
| `more_damage_than_that_costs_only_its_own_records...`, there too | It spoils blocks 4, 20 and 40, in place of 3, 20 and 40. Its checks are the same | It needs three blocks of one column. That file now has two columns, and the old three were all mended |
| `rot_in_the_open_file_is_found_long_before...` in `store/scrubber.rs` | It sets the new timer in place of the count of slices | The open file has its own timer |
| `what_mains_ring_has_taken_is_not_kept_free_as_well` in `folders/room.rs` | It has a new name, and makes the same demand of both folders | The anchor has a floor too |
| The stories in `trial/tests/recovery` | They run with parity, as the default has it. 24 that wait for damage or a full disk, and those that share their worlds, keep the settings that they had | With parity each of those failed before its story began. One more, `mended_damage_does_not_fill_the_disk_for_good`, showed a true stall: parity that could mend nothing kept the room that the backfill needed. That is mended, and it runs with parity |
| The check that no removal destroys a last copy | What parity gives back counts as a copy, and the removal of parity is watched | It did not know of parity |
| `test_an_idle_follower_with_a_dead_disk_is_no_spare` | Its full disk reports a size of one block, and not of 0. Its checks are the same | A volume without a size is no longer taken for full |
