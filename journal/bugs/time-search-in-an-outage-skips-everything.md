# A search by time in an outage skipped every record

**Found by** an independent test of the clients.

## How it showed

The mesh was down for 23 s. `kcat -o s@TIME -e` printed none of the 100 records since that time, and exited with 0.

## Cause

After 20 s, ListOffsets said LEADER_NOT_AVAILABLE. librdkafka asks again at that error, adds both answers to one list, and hands its program the first. Its offset of -1 means the end.

## Fix

The error is OFFSET_NOT_AVAILABLE. librdkafka reports that from a search, and still asks again for an end that it needs itself.

## Test

`test_a_search_that_outlasts_its_request_is_not_taken_for_the_end` in `tests/test_kafka_limits.py`.

## Cost

librdkafka's searches and watermarks fail after 20 s without the sender, even with a longer timeout.
