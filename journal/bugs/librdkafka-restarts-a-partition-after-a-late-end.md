# librdkafka restarted a partition after a late answer about an end

**Found by** [the first tests of the front end](../kafka.md#consumer-groups).

## How it showed

A second member joined a new group while the first asked for an end. The first later gave records from 0, although it was told 7. With the mesh down, its log shows the
restart every time, though no wrong record came of it in those plays.

## Cause

librdkafka takes an outdated answer to ListOffsets for a reason to ask again, even for a partition that it has stopped or placed anew (`rd_kafka_toppar_handle_Offset`).

## Fix

While a client waits to be told an end, its member of a group without a commit hears of no rebalance. A rebalance that it has heard of just before it asks can still meet the client's bug,
as with any broker. A group that has an offset never asks.

## Test

`test_librdkafka_keeps_the_partition_while_it_asks_for_an_end` in `tests/test_kafka_starts.py`.

## Cost

A new group's rebalance can wait for the sender.
