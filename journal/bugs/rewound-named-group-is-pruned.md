# A named Kafka group was set back into records that were then pruned

**Found by** an independent test of the Kafka front end.

## How it showed

`scree offsets --set scada --to 50` succeeded after a commit of 200. Offsets 50 to 199 were pruned, and the group was refused.

## Cause

A named reader's confirmation never goes back, and the order did not look at it.

## Fix

The order is refused below the confirmation or the last commit. Lowering the confirmation would not hold, since the sender keeps a copy.

## Test

`test_a_named_group_is_not_set_back_into_what_it_has_released` in `tests/test_kafka_offsets.py`.

## Cost

Such records are read again under another group's name.
