# Kafka: ask, or refuse

The [decision](../kafka-asks-or-refuses.md) ends the inference of a group's start. All are in `tests/test_kafka_starts.py`, unless stated.

| test | change | why |
|---|---|---|
| the four in `newcomers.rs`, and `test_a_start_is_kept_though_a_cut_ends...` | Deleted | They tested the matching of connections. `test_a_start_is_known_whichever_connections...` replaces them. |
| `test_nothing_is_skipped_if_the_receiver_restarts...` | By `client.id`, and not by who asks | The expected failure passes for a named member. Any other is refused. |
| `test_a_member_that_asks_again...`, and `test_a_group_that_has_committed_nothing...` in `test_kafka_offsets.py` | The id names the group | The assertions are the same. `test_nor_by_a_member_that_chooses_again...` has the case of another id. |
| the two on seeks after a question for an end | One test, with an id that names the group | The offset is the same. |
| `test_so_does_one_whose_session_has_ended...` | It expects a refusal | Its start was inferred. It still must not choose again. |
| `test_nor_is_one_that_asks_for_no_end...` | No longer expected to fail, and with more ids | It is mended. |
| `test_a_paused_group_is_not_given...` in `test_kafka_offsets.py` | A record comes before the last question | A neighbour no longer makes the start doubtful, so the group may choose again until the stream moves. It is still never given the neighbour's. |
| `test_librdkafka_replays_nothing_if_another_joins...` | Renamed. With the long delay it allows one whole replay, and both cases check the commit | That expected failure is the client's own seek. The short delay is as strict as before. |
| `open_bugs/kafka/kafkajs-retry-reorders-records.py` | Now `tests/test_kafka_overlaps.py` | It is mended. |
| `open_bugs/kafka/producer-goes-on-after-a-failed-record.py` | Now `test_kafka_python_is_told_the_truth...` in `test_kafka_producers.py` | The gap is the client's doing. The test demands true answers, and no gap with the manual's setting. |
| `a_crowd_of_calls_leaves_room...` in `budget.rs` | No longer expected to panic | It is mended, and calls the function that requests now use. |

## Second reading

By somebody who wrote none of it. **Accepted.** Wherever a test expected an offset and now expects a refusal, that is the decision, and no test allows a skip. The paused group's last refusal shows that it was given no neighbour's start.
The long delay of librdkafka allows a replay, but was an expected failure that was not strict, and so demanded nothing.
