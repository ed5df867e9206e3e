# A Kafka commit that had failed released records for pruning

**Found by** a reading of the code.

## How it showed

The table could not be written, and the commit failed. The named reader's confirmation had moved all the same, so a restart could find the group's offset pruned.

## Cause

The confirmation followed the table in memory.

## Fix

It follows only what a majority has stored.

## Test

`test_a_commit_that_is_not_stored_releases_nothing_for_pruning` in `tests/test_kafka_offsets.py`.
