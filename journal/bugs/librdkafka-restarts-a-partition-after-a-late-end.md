# librdkafka restarted a partition after a late answer about an end (K9)

**Found by** [the first tests of the front end](../kafka.md#consumer-groups).

## How it showed

A second member joined a new group while the first asked for an end. The first later gave records from 0, although it was told 7. With the mesh down, its log shows the
restart every time, though no wrong record came of it in those plays. With a proxy that holds back the question, five committed records come again in every play.

## Cause

librdkafka takes an outdated answer to ListOffsets for a reason to ask again, even for a partition that it has stopped or placed anew (`rd_kafka_toppar_handle_Offset`).

## Fix

While a client waits to be told an end, its member of a group without a commit hears of no rebalance. Nor does any member in the 5 s after an assignment, until the group's start is known,
since the question may be on its way. That time is cut to half of the shortest rebalance timeout. A group that has an offset never asks.

## What is the client's doing

The client's bug still bites if the question comes later than that, if the receiver restarts meanwhile, or if the program itself gives up the partition. A wait without end would expel
each member that never asks, such as one that seeks. And the stray question and fetch are those of a deliberate seek to the beginning, which names no group. So no broker can refuse them.
An independent review saw the same against librdkafka's own mock broker, with ListOffsets 3 s late.

[A group in `readers`](named-kafka-group-has-two-places.md) is told its confirmation, and so never asks. For any other the bug is open. Answering the late question with the group's commit would take a guess from the
`client.id`, and would give a wrong end to every program that shares it, and to the member's own question for the watermarks.

## Test

`test_librdkafka_keeps_the_partition_while_it_asks_for_an_end` and `test_a_group_stays_where_it_has_committed_if_another_joins...` in `tests/test_kafka_starts.py`. With its long delay, the second is expected to fail.

## Cost

A new group's rebalance can wait for the sender, or up to 5 s for a member that does not begin at an end.
