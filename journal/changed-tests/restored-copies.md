# A restored copy waits for its neighbours

| Test | Change | As strict? |
|---|---|---|
| `nor_if_that_neighbour_is_silent_for_longer` | It was expected to fail, and kept the neighbour silent until the thief was in. It now does so until the thief is in or the status says that the endpoint waits, and must pass | Stricter. It fails with the program of 0.6.0 |
| `nor_if_it_comes_from_a_snapshot_meanwhile` | New, and expected to fail. It plays the same with the original files put back | It keeps what is left of the bug in view |
| `a_fenced_sender_with_the_only_copy_mends_the_loss_once_it_is_restarted` | Its clone has a copied anchor and cannot reach one neighbour, so it now waited. It is given its charter with `scree install` first | The same. No check has changed |
| The drills with a twin, or with an old machine that is left running | Those copies are given their own old charter with `scree install` | The same. Without that they would wait, and put nothing to the test |
| The tests that wait for `membership_unconfirmed` | The neighbour stays silent for 3 s more | Stricter |
