# A Kafka producer hung after a rollback

**Found by** an independent test of the connectors.

## How it showed

A rollback took back records that a running producer had had acknowledged. Its next record had no answer in 100 s, and would never have expired.

## Cause

A gap got an error that says to try again. That is right behind a batch that is itself to be retried.

## Fix

A client sends its earliest unacknowledged batch first. So if the same batch follows a gap twice on one connection, with no earlier one between, it gets `PRODUCER_FENCED`.

## Test

`test_a_producer_is_fenced_once_its_retries_show_that_a_gap_will_stay` in `tests/test_kafka_protocol.py`.

## Cost

None.
