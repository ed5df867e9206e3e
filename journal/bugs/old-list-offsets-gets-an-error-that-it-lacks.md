# An old ListOffsets got an error that its version lacks

**Found by** an independent test of reports from other systems.

## How it showed

With the sender away, version 2 was told `OFFSET_NOT_AVAILABLE`, which came with version 5.

## Cause

One error served all versions.

## Fix

Earlier versions get `NETWORK_EXCEPTION`. Kafka gives them `LEADER_NOT_AVAILABLE`, at which librdkafka hands its program the offset -1.

## Test

`test_kafkas_latest_offset_is_that_of_the_first_question` in `tests/test_starts.py` asks in version 1.

## Cost

None.
