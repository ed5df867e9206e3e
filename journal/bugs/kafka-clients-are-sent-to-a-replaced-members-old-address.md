# Kafka's clients were sent to a replaced member's old address

**Found by** following a lead from an independent test of the Kafka front end.

## How it showed

After a member had moved, the others went on naming its old address, so their clients could not find it once it led.

## Cause

Each member took all addresses from its own `brokers`, at its start.

## Fix

Each member tells the others its own address, which overrides their configs.

## Test

`test_a_member_at_a_new_address_is_named_by_the_others` in `tests/test_kafka_limits.py`.

## Cost

Two small messages a second to each member.
