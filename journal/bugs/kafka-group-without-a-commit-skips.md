# A Kafka group that had committed nothing skipped records at its next start

**Found by** an independent test of the Kafka front end.

## How it showed

A consumer with the defaults joined on a quiet stream and restarted. It never got what came in between. With `earliest`, pruning did the same.

## Cause

The client chooses its start alone, anew each time, and librdkafka commits nothing before it has consumed.

## Fix

The table has each such group's start, and OffsetFetch gives it. No request names both the group and the place, so it is learnt from one client's calls: it is told of no offset,
asks for an end, and begins to fetch there. If one client begins groups at both ends at once, their starts are unknown, and they are refused until they commit or are set.

| tried on paper | why not |
|---|---|
| store the end at the first join | `earliest` would skip the whole log |
| refuse a second start without a commit | it stops each `earliest` consumer that restarts early |
| give an old answer to the next ListOffsets | it falsifies every lag |
| store the start as a commit | it would release records for pruning, and forbid seeking back |

What is left: the receiver fails between telling the end and the first fetch, and the consumer then also restarts before any commit.

## Test

`test_a_group_that_has_committed_nothing_goes_on_where_it_began` in `tests/test_kafka_offsets.py`, and the test in `crates/kafka/src/groups/newcomers.rs`.

## Cost

A round trip to the sender before a new group's first records. A program that subscribes, never commits and wants the latest at each start must use `assign` or `seekToEnd`.
