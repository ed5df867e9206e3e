# A Kafka group from before a rollback skipped new records

**Found by** an independent test of the Kafka front end.

## How it showed

A group had committed 100, and the stream was rolled back to 50. Once it had grown past 100 again, the group went on there and skipped 50 new records.

## Cause

An offset was judged only against the stream's present end.

## Fix

At a rollback the sender first stores a revision that outdates all earlier ones (`Revision::first_to_keep`). The table is dropped, and each group is refused until it is set.

## Test

`test_a_group_from_before_a_rollback_stays_refused_when_the_stream_has_grown_past_it` in `tests/test_kafka_offsets.py`.

## Cost

After a rollback an operator sets every group, also those that were before the fork. The log has their old offsets.
