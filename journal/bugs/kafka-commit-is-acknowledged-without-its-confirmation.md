# A Kafka commit was acknowledged without its confirmation

**Found by** following a lead from an independent test of the Kafka front end.

## How it showed

A named group's commit succeeded although the receiver could not store the confirmation. A consumer with `assign` has no heartbeats to repeat it, so after a crash a full disk could stay full.

## Cause

The commit waited 500 ms for the confirmation, and ignored the outcome.

## Fix

It waits for up to 8 s, and otherwise tells the client to try again.

## Test

`test_no_commit_is_acknowledged_whose_confirmation_a_crash_could_lose` in `tests/test_kafka_offsets.py`.

## Cost

A named group's commits fail while confirmations cannot be stored.
