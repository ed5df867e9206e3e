# A late commit set a Kafka group back

**Found by** an independent test of the Kafka front end.

## How it showed

A consumer was cut off for 7 s while it committed 10. It then committed 10 and 100 on a new connection. Seconds later the offset was 10 again, and 90 records were replayed.
librdkafka's retries of asynchronous commits did the same.

## Cause

The client's kernel went on resending the commit of the closed connection, and the coordinator ordered commits by when it read them.

## Fix

`Table::advance` refuses any commit below the group's offset. Ordering connections would not do, since a retried asynchronous commit comes last on the newest one.
Acknowledging and ignoring it would be a wrong answer to a deliberate rewind. The ordering by arrival is gone.

After an operator's rewind a late commit is a higher one. Members lose their generation at that order. An outsider's commit ends its connection if that is older than the order.

## Test

`test_a_lower_commit_is_refused_aloud_whoever_sends_it` and `test_no_commit_from_before_an_operators_rewind_undoes_it` in `tests/test_kafka_offsets.py`.

## Cost

A program can no longer rewind its group by a commit.
