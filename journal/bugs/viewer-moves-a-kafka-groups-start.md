# A client that could only read moved a Kafka group's start

**Found by** an independent test of keys and certificates.

## How it showed

A viewer with the gateway's `client.id` fetched from offset 0. The group had begun at 100 and committed nothing, and at its next start it got 100 old commands.

## Cause

A fetch names no group, so the receiver went by the `client.id` alone, which anybody can choose.

## Fix

A fetch or a question for an end counts only for the groups that the caller's certificate may confirm as. That holds for the stored start, for the watch on second choices,
and for the hold on rebalances. One trace is left: any fetch while the receiver does not serve groups has the ends stored for those that may have begun by a seek. That moves no start.

## Test

`test_a_client_that_may_not_confirm_has_no_say_in_a_groups_start` in `tests/test_kafka_starts.py`.

## Cost

None.
