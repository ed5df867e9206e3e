# A new Kafka group with `latest` skipped what was sent while an outage held it up

**Found by** reading, as a sibling of [the readers' "now"](now-skips-what-came-during-an-outage.md).

## How it showed

The group joined while the mesh was down, and five records were sent. When the mesh was back, it began behind them.

## Cause

It is told of no offset only once the sender is heard, and asks for the latest offset after that.

## Fix

The coordinator notes each group's first call. When it is offered the ends, the later one is that of the first call. Its members' `client.id`s are told that end until one of them fetches, for up to 30 s.

An independent test broke the first version twice. It applied only after 2 s, so a group skipped what came while it gathered. And a restart lost the note. A group that is stored with members and no start now counts as having called when the new leader began.

## Test

`test_a_new_group_that_an_outage_holds_up_begins_where_it_first_called` and the two after it, in `tests/test_kafka_starts.py`.

## Cost

A neighbour with the same id and rights [can be told that earlier end](new-kafka-group-gives-others-an-old-end.md). A new group takes one more round trip to the sender. A call that no receiver could store is forgotten in a restart.
