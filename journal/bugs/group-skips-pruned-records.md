# Kafka consumers jumped over pruned records, or back to the start

**Found by** an independent test of the Kafka front end.

## How it showed

With `auto.offset.reset=earliest`, a slow consumer got offset 7,698 right after 563, with no error. After a rollback, another replayed what it had committed
(`rolled-back-offset-resets-consumer`).

## Cause

A Fetch got OFFSET_OUT_OF_RANGE unless some group with members and a commit was stranded. A Fetch names no group, so that was a guess.

## Fix

No Fetch gets that error. Every unreadable offset gets TOPIC_AUTHORIZATION_FAILED, and the guess is gone.

## Test

`test_a_consumer_that_pruning_overtakes_before_its_first_commit_is_stopped` in `tests/test_kafka_offsets.py`.

## Cost

A new consumer that starts at the earliest offset just as that is pruned gets an error too.
