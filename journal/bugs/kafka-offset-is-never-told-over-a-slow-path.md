# A Kafka group was never told its offset over a slow path

**Found by** following a lead from an independent test of the Kafka front end.

## How it showed

With the sender's answer held up for over 8 s, each OffsetFetch got COORDINATOR_LOAD_IN_PROGRESS.

## Cause

Each retry raised the revision, and so began a new round trip.

## Fix

A retry within 3 s on the same connection waits for the first question's revision, if the answer is still the same.

## Test

`test_an_offset_is_told_though_the_senders_answer_outlasts_each_question` in `tests/test_kafka_offsets.py`.

## Cost

None. A question for the latest end still begins anew after 20 s.
