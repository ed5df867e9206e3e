# A new Kafka group with `latest` skipped what was sent while an outage held it up

**Found by** reading, as a sibling of [the readers' "now"](now-skips-what-came-during-an-outage.md).

## How it showed

The group joined while the mesh was down, and five records were sent. When the mesh was back, it began behind them.

## Cause

It is told of no offset only once the sender is heard, and asks for the latest offset after that.

## Fix

The coordinator notes each group's first call. If 2 s have passed by the time that it is offered the ends, the later one is that of the first call. Its members' `client.id`s are told that end until one of them fetches, for up to 30 s.

## Test

`test_a_new_group_that_an_outage_holds_up_begins_where_it_first_called` in `tests/test_kafka_starts.py`.

## Cost

A neighbour with the same id and rights can be told that earlier end. The note is in memory, so a restart of the receiver during the wait loses it.
