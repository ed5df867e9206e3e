# Kafka's consumers read nothing from a receiver that has restarted without a sender (open)

**Found by** an independent test of the connectors.

## How it showed

The manual said to use `assign` and `seek` once the sender is gone for good. After a restart of the receiver, such a consumer got neither a record nor an error.

## Cause

A restarted receiver holds readers until it has heard the sender, and Kafka has no way to ask for `allow_behind`.

## Fix

None was found. The manual now says what works.

- Serving the disk as it is could give records that were rolled back, and a fetch has no mark that would notice.
- The receiver cannot tell a sender that is gone from one that comes back. The one error of a fetch that all clients report ends the consumer, so it would stop every consumer in an outage with a restart.

## Test

`test_a_consumer_with_assign_is_served_by_a_receiver_that_has_restarted_without_a_sender` in `tests/test_kafka_offsets.py` is expected to fail.

## Cost

None.
