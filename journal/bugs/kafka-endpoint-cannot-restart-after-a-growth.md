# Members that served Kafka could not restart after a growth

**Found by** an independent test of the upkeep.

## How it showed

A growth from three to five was published. The first three then refused to start, since `brokers` lacked the new two.

## Cause

A start checked the list against the members.

## Fix

A start only logs that, and goes on as the member ran before. `scree check` still fails, and the runbook has the step.

## Test

`test_members_start_though_the_group_has_outgrown_their_brokers` in `tests/test_kafka_limits.py`.
