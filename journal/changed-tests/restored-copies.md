# A restored copy waits for its neighbours

| Test | Change | As strict? |
|---|---|---|
| `nor_if_that_neighbour_is_silent_for_longer` | It was expected to fail, and kept the neighbour silent until the thief was in. It now does so until the thief is in or the status says that the endpoint waits, and must pass | Stricter. It fails with the program of 0.6.0 |
| `nor_if_it_comes_from_a_snapshot_meanwhile` | New, and expected to fail. It plays the same with the original files put back | It keeps what is left of the bug in view |
