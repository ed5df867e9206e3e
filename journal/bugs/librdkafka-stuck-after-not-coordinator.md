# librdkafka never read after NOT_COORDINATOR

**Found by** an independent test of the Kafka front end.

## How it showed

A consumer that started 8 s before the sender got nothing in the next 90 s.

## Cause

A leader that had not heard the sender answered OffsetFetch with NOT_COORDINATOR, after which librdkafka does not ask again.

## Fix

OffsetFetch never gives that error. A leader says COORDINATOR_LOAD_IN_PROGRESS, and any other member hangs up.

## Test

`test_a_question_for_an_offset_is_never_told_not_coordinator` and `test_nor_before_the_sender_is_heard` in `tests/test_kafka_offsets.py`.

## Cost

None.
