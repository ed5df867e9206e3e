# A restart that is as good as a pause

| Test | Change | As strict? |
|---|---|---|
| `nor_if_it_comes_from_a_snapshot_meanwhile` | It was expected to fail, and must now pass | Stricter. It fails with the earlier program |
| `nor_if_it_boots_from_a_snapshot_and_that_neighbour_is_silent_for_longer` | New, and expected to fail. It plays the same, and erases the note in memory as a reboot does | It keeps what is left of the bug in view |
| The other cases of `restore_beside_a_thief` | They erase that note too | The same. It would have passed them by itself |
| `a_restored_group_gives_nothing_new_to_its_own_member_that_was_retired_by_hand` | Its set-up has moved into functions | The same. No step or check has changed |
| Three scripts of `tests/open_bugs` | Deleted, since they no longer show [their](../bugs/neighbours-hold-a-start-in-turns.md) [bugs](../bugs/new-kafka-group-gives-others-an-old-end.md) | Ordinary tests have their cases |
