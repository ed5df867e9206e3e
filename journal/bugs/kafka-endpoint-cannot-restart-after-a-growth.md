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

The status also warns of `brokers_missing` as soon as the growth is published, which
`a_growth_that_the_brokers_lack_is_reported_and_bars_no_restart` in `crates/scree/tests/plain/groups.rs` shows.
