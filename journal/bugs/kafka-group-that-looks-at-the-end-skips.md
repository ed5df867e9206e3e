# A new Kafka group that had only looked at the end skipped to it

- **Found by** an independent test of the clients. [A fix of needless refusals](new-kafka-groups-are-refused-needlessly.md) brought it.
- **How it showed.** A consumer with `auto.offset.reset=none` asked for the end, sought to 10 before it, read 3 and closed. Its next start skipped 7 records. One that only logged the end skipped all 20.
- **Cause.** A member and an asker that closed together, without a fetch at that end, were taken to have begun there.
- **Fix.** That guess is deleted. A lower fetch on the asker's connection also cancels its question, so getting to that end later is no start either. The group is refused aloud once the stream has moved.
- **Test.** `test_nor_by_one_that_has_only_looked_at_the_end` in `tests/test_kafka_starts.py`.
- **Cost.** A group whose first consumer closes between its question and its first fetch needs `scree offsets --set`.
