# Throwaway Kafka groups shut out all new groups (open)

**Found by** an independent test of the fix for [groups without a commit](kafka-group-without-a-commit-skips.md), which brought it.

## How it shows

Consumers take a fresh group id at each start, and never commit. After about 10,700 starts with a UUID for a name, each new group is refused
with "there are too many consumer groups". Known groups go on, and nothing is lost. `scree offsets --forget` makes room, and `assign` takes none.

## Cause

Each leaves its start in the table, and only a commit or an operator removes it.

## Why it is open

No fix was built. Dropping the starts of groups without members would turn a loud refusal into the silent skip that they prevent, since
nothing tells a throwaway group from one that will return. Starts have no age, so the oldest cannot be chosen either.
A filter of the dropped names, whose groups are then refused, is worth trying.

## Test

`tests/open_bugs/kafka/throwaway-groups-shut-out-all-new-groups.py`.
