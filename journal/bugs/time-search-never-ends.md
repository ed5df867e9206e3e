# A search by time never ended in a large segment

**Found by** an independent test of the Kafka front end.

## How it showed

With segments of 1 GiB, each try got LEADER_NOT_AVAILABLE.

## Cause

A search was dropped after 3 s, and began anew.

## Fix

It goes on while its client asks again. That alone was not enough: librdkafka retried, got the offset, and gave its program the first answer's -1. So the first answer now waits for 20 s, and then has [another error](time-search-in-an-outage-skips-everything.md).

## Test

`test_a_slow_search_by_time_is_seen_through` in `tests/test_kafka_limits.py`.
