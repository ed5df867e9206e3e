# Tests changed for Kafka's offsets and a full receiver

| test | why | successor |
|---|---|---|
| `test_no_old_offset_comes_from_a_backup_of_the_present_session` | the bug is [mended](../offset-revisions.md) | the same, no longer expected to fail |
| `each_version_is_written_as_it_always_was` | the sender's status has the revision | the same, with the new digest of `stream` |
| `so_it_does_for_one_of_many_segments` | the stall is [mended](../bugs/s1-reader-that-seldom-confirms.md#sequel-small-segments) | the same, no longer expected to fail |
| `test_a_named_group_holds_back_pruning...` | it had come to wait for the files to go. A fetch now goes by the first offset that is told | stricter: the first fetch must be refused |
| `follow_with_kafka_python` | it excused a `KafkaConnectionError` at any time | stricter: only where one of its own brokers is killed. It raised that in 1 run of 10 even with two others alive |
| `only_state_that_was_put_back...`, `test_nor_once_the_senders_leader...` | the receiver now stores the revision too | the same, with a lone receiver's copy removed, so that only the sender can tell |
| `tests/test_kafka_clients.py` | 1 run of 22 met a race between kafka-python's own threads, which also shows without Scree | the same tests, after making that library's classes on one thread |
