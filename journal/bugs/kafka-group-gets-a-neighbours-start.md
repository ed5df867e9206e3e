# A new Kafka group was given a neighbour's start

**Found by** independent tests of the clients. The first fix for [groups without a commit](kafka-group-without-a-commit-skips.md) brought it.

## How it showed

A group with `auto.offset.reset=error` had never read. Somebody ran `kcat -C -o end` on its machine, and at its next start the group skipped all 100 records.
So did an `earliest` group that was paused, or that asked `committed()` and then took 4 s to open its store.

## Cause

ListOffsets and Fetch name no group. For five minutes, any with the member's address and `client.id` counted as the member's.

## A first fix

- Only a question for an end within 3 s of the member's own OffsetFetch counts, and only while that member's connection is open.
- Each member needs a reader of its own, and all must agree.
- A start that passes over records is taken back if the reader's connection and the member's do not end together, within the first five minutes.
- kafkajs asks on the member's own connection, which leaves no doubt.

The window could only shrink because a start that is not learnt is now refused.

## What that left

The member asks for no end at all, and a neighbour with its address and `client.id` begins within those 3 s, and ends with it or outlives the five minutes beside it.
Those connections and calls are the very ones of a single `latest` consumer, so no broker can tell the two apart. It could only refuse both.

| option | why not |
|---|---|
| refuse every `latest` group that restarts before a commit | librdkafka with its defaults commits nothing on a quiet stream, so plain restarts would need an operator |
| never tell a member what was learnt in its own generation | built and undone: one that called `assign` again chose anew, and skipped |
| answer OffsetFetch with a token for an offset, which the Fetch would carry | `committed()` would lie |
| make the client find its coordinator again, so that its reading connection names the group | at a group of three it asks any member |

## Fix

A later test showed the remainder with stock librdkafka and two consumers in one program. Nothing is inferred any more: [a start is named, or the group is refused](../kafka-asks-or-refuses.md#groups).

## Test

The tests of neighbours in `tests/test_kafka_starts.py`.
