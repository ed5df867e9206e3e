# New Kafka groups were refused where nothing could be skipped

- **Found by** an independent test of the clients. [The rule for groups without a commit](kafka-group-without-a-commit-skips.md) brought it.
- **How it showed.** A cut of 55 s took a known start back. A first consumer that closed within 0.1 s of its assignment barred its group for good.
- **Cause.** Connections that end apart passed for those of two programs. And a start that was never made looked like one that was missed.
- **Fix.** Three cases are now known:
  - A member and a reader that fall silent together for 5 s are one consumer.
  - A group has not begun if its last member leaves before anybody with a member's `client.id` was told an end or fetched (`groups/unread.rs`). It is new again.
  - On an empty stream both ends are the same.

  Taking a question without a fetch for a start [skipped records](kafka-group-that-looks-at-the-end-skips.md), and was undone.
  A start that a failover hides, or a seek, is still refused. Letting such a group choose again under a ceiling rests on recognising its calls, which is just what has failed.
  Taking a first fetch without a question for a seek would give a group with `auto.offset.reset=error` the offset of any neighbour that resumes.
- **Test.** Three in `tests/test_kafka_starts.py`, from `test_a_start_that_was_missed_on_an_empty_stream...` on.
- **Cost.** A [neighbour](kafka-group-gets-a-neighbours-start.md) that is cut off with the member now passes for its reader.

## What is open

[A group in `readers`](named-kafka-group-has-two-places.md) needs no `client.id` of its own. Any other with a default one is still refused if it restarts before its first commit, since a neighbour's fetch looks the same.
`test_any_other_group_goes_on_where_it_began_under_a_default_client_id` in `tests/test_kafka_starts.py` is expected to fail.

A new group is also refused where the stream keeps under a second of messages (`tests/open_bugs/readers/kafka-new-group-is-refused-where-pruning-is-quick.py`). It gathers its members for a second, and what was sent since its first call is pruned by then.
Beginning it later would bring back [the skip](new-kafka-group-skips-an-outages-backlog.md). Only holding up the pruning would serve it, and any client could then push the log past `keep_bytes`. That was not built.
