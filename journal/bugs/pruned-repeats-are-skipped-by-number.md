# A call without a bookmark had repeats skipped by their numbers

- **Found by** reading the code. An independent review then showed that it needs no pruning.
- **How it showed.** Two programs use one name. The second sends another message 2, and is told that 2 are saved. That happened if the sender had pruned the first one's messages, or if the second one's call had had any counts.
- **Cause.** Only a call's first requests were compared, and only with what the log still had. Each call also heard the counts of all others under its name.
- **Wrong guess.** We wrote that no fix is possible without stopping true resends. But their checksums can outlast the messages, and a producer that is refused can ask for its counts.
- **Fix.** [Every repeat is compared or refused](../comparing-repeats.md).
- **Test.** `recovery/repeats.rs`, `a_plain_call_hears_nothing_unasked...` in `plain/twins.rs`, and `test_other_content_under_a_pruned_number_is_refused_without_a_bookmark` in `tests/test_obstacles.py`.
- **Cost.** See that file.
