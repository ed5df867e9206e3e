# Throwaway Kafka groups shut out all new groups

**Found by** an independent test of the fix for [groups without a commit](kafka-group-without-a-commit-skips.md), which brought it.

## How it showed

Consumers took a fresh group id at each start, and never committed. After about 10,700 starts with a UUID for a name, each new group was refused, with a good status.

## Cause

Each left its start in the table, and only a commit or an operator removed it.

## Fix

When the table is full, the oldest starts of groups without members make way. Four bytes of each name's checksum stay, and such a group is refused if it returns.
Dropping them without a trace would bring the silent skip back, since nothing tells a throwaway group from one that will return.

For the same reason no bounded table can take such groups for ever. This one takes about 130,000. Then the status says `kafka_full`, and one
`scree offsets --allow-new-groups` forgets them all. A Bloom filter of that size would hold a few times as many, and refuse far more new names by mistake.

## Test

`test_throwaway_groups_make_way_and_are_refused_if_they_return` in `tests/test_kafka_starts.py`.

## Cost

Near that limit, one new name in 33,000 is taken for an old one, and refused until it is set.
