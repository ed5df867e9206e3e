# Tests that changed with the rules for Kafka's offsets

| test | change | why it is as strict |
|---|---|---|
| `test_a_receiver_that_is_catching_up_tells_of_no_end_and_no_range`, `test_a_named_group_holds_back_pruning_and_one_that_is_overtaken_is_refused` | A Fetch is to get TOPIC_AUTHORIZATION_FAILED in place of OFFSET_OUT_OF_RANGE | It is still one exact code. The old one was [the bug](../bugs/group-skips-pruned-records.md) |
| `damage::a_receiver_starts_on_a_full_disk` | It tries 13 amounts of free room, among them the 60 bytes that it had | Whether 60 bytes run out between the checkpoint's copies depended on the draw, which one more sync changed. It now checks every amount that does, and fails if none does |

## A failed record's number

- `test_no_compression_and_no_count_makes_the_sender_swell` ended with a sound record under the id and number of seven refused ones, which is the gap that is now refused. It takes a new id for that record.
- The script of `kafka-python-stays-at-evacuated-sender` has a twin that follows the runbook's new step. The original stays, and still fails.

A second reader compared the test with its old form. The bombs, their refusals, the bound on memory and the last record's offset are
unchanged, and `test_the_number_of_a_failed_record_goes_to_no_other` now covers the old id. It is no kinder. The twin script is not in the
repository, and was not read.

## A second stop

`test_nor_after_the_senders_revision_has_rotted` and one case of `test_no_old_offset_comes_back_after_the_senders_site_was_emptied` relied on an early overrule
to lift the stop `Unvouched` too, which [it no longer does](absence-and-overrules.md). They now demand that stop and overrule it. The group must still be refused.

`test_members_start_though_the_group_has_outgrown_their_brokers` found the leader by a good status, which now rightly warns of `brokers_missing`. It asks each member, and still demands a saved record.

Another reader compared the latest ports, without running them. They keep their refusals, but accept any stop and not `Unvouched` by name. `test_members_start_though...` is **kinder:** it no longer needs a good status.
