# A search by time skips records after the sender's clock has stepped back (open)

**Found by** a reading of the code.

## How it showed

One record was accepted an hour ahead, and four after the clock was put right. A search for a time between found none.

## Cause

The search bisects, which needs times that never fall.

## Fix

None yet, and none was built. Never stamping below the last record would falsify every time after a clock that ran ahead. An exact search needs each log file's latest time, which no file has.

## Test

`test_a_search_by_time_skips_nothing_after_the_senders_clock_has_stepped_back` in `tests/test_kafka_offsets.py`, an expected failure.
