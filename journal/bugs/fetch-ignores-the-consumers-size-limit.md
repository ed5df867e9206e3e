# A Fetch ignored the consumer's limit

**Found by** an independent test of the limits.

## How it showed

A consumer that asked for 64 KiB got up to 1 MiB, and hung up again and again.

## Cause

Each of the API's responses became one batch, and a first batch is given whole.

## Fix

Batches are cut to the consumer's limit.

## Test

`test_a_fetch_goes_beyond_its_limit_only_for_one_record` in `tests/test_kafka_limits.py`.
