# A Kafka group that had committed nothing skipped records at its next start

**Found by** an independent test of the Kafka front end.

## How it showed

A consumer with the defaults joined on a quiet stream and restarted. It never got what came in between. With `earliest`, pruning did the same.

## Cause

The client chooses its start alone, anew each time, and librdkafka commits nothing before it has consumed.

## Fix

The table has each such group's start, and OffsetFetch gives it. No request names both the group and the place, so it is learnt from one client's calls: it is told of no offset,
asks for an end, and begins to fetch there. If one client begins groups at both ends at once, their starts are unknown, and they are refused until they commit or are set.

| tried on paper | why not |
|---|---|
| store the end at the first join | `earliest` would skip the whole log |
| refuse a second start without a commit | it stops each `earliest` consumer that restarts early |
| give an old answer to the next ListOffsets | it falsifies every lag |
| store the start as a commit | it would release records for pruning, and forbid seeking back |

That first rule brought a skip of its own, which an independent test of the fix found. A paused `earliest` consumer was given the start of a neighbour with the same address and
`client.id` that began at the end. A paused consumer does ask for its end, though, and on a connection of its own. So the latest offset is now stored only once each waiting group
has begun, and while no other connection of that client has been told an earlier start. Otherwise the start is unknown. Of several latest offsets the lowest counts.

What is left, each with a restart before any commit:

- The receiver fails between telling the end and the first fetch.
- The group's consumer asks for no end, as when it dies or hangs just after its OffsetFetch, and within five minutes a neighbour with its `client.id` uses `assign` at the end.
  Those calls are the very ones of a single `latest` consumer.

## Test

`test_a_group_that_has_committed_nothing_goes_on_where_it_began` and `test_a_paused_group_is_not_given_the_start_of_a_neighbour_with_its_client_id`
in `tests/test_kafka_offsets.py`, and the tests in `crates/kafka/src/groups/newcomers.rs`.

## Cost

A round trip to the sender before a new group's first records. A program that subscribes, never commits and wants the latest at each start must use `assign` or `seekToEnd`.
New groups that share a `client.id` on one machine are more often refused at a restart before their first commit.
