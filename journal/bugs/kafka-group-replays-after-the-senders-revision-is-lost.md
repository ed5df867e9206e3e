# A Kafka group replayed after the sender's revision was lost

**Found by** an independent test of the stated limits.

## How it showed

The sender's two `revision` files were deleted and the receiver was restored. The group was told its old offset.

## Cause

A sender without a revision passed for one whose stream had never had a commit.

## Fix

A new stream gets a first revision that stands for no change. A sender without any outdates all tables, unless the receiver has run throughout and so has the last.

## Test

`test_groups_are_refused_if_the_senders_revision_is_gone_and_the_receiver_is_put_back` in `tests/test_kafka_offsets.py`.

## Cost

One more sync when a stream begins.
