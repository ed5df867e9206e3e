# librdkafka never read after two assignments while the sender was away

**Found by** a reading of each listed client's handling of each error that the front end sends.

## How it showed

The consumer reported COORDINATOR_LOAD_IN_PROGRESS once, and read nothing when the sender was back.

## Cause

OffsetFetch gave the error for the partition too. If that answers an outdated question, librdkafka drops the partition, and ignores the answer to the present one.

## Fix

From version 2 on, an answer with an error lists no partition, as Kafka's does.

## Test

`test_librdkafka_reads_though_it_was_assigned_anew_while_the_sender_was_away` in `tests/test_kafka_offsets.py`.
