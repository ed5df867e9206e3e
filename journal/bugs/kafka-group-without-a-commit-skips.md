# A Kafka group that had committed nothing skipped records at its next start

**Found by** an independent test of the Kafka front end.

## How it showed

A consumer with the defaults joined on a quiet stream and restarted. It never got what came in between. With `earliest`, pruning did the same.

## Cause

The client chooses its start alone, anew each time, and librdkafka commits nothing before it has consumed.

A first fix stored the start once it had been learnt from the client's calls. Whenever learning failed, the skip was back. An independent test of the clients showed that with
a seek, with a pause of five minutes, and with a broker whose name has an IPv4 and an IPv6 address. A restart of the receiver before the first fetch did it too.

## Fix

Safety no longer rests on learning. Both ends of the stream are stored, and kept by the sender's revision, before a member hears that there is no offset. A member that seeks asks
nothing, so any new cursor stores them for each assigned group that has none. A later generation gets the end that was chosen, or else a refusal. Only while neither end has moved
may it choose again, and it is then told the stored end even if a record has just come. [Which end was chosen](kafka-group-gets-a-neighbours-start.md) is still learnt from the calls.

| tried on paper | why not |
|---|---|
| store the end at the first join | `earliest` would skip the whole log |
| refuse a second start without a commit | it stops each `earliest` consumer that restarts early |
| give an old answer to the next ListOffsets | it falsifies every lag |
| store the start as a commit | it would release records for pruning, and forbid seeking back |

## Test

`tests/test_kafka_starts.py`, and `test_a_group_that_has_committed_nothing_goes_on_where_it_began` in `tests/test_kafka_offsets.py`.

## Cost

A second round trip to the sender for a new group's first offset. A program that subscribes, never commits and wants the latest at each start must use `assign` or `seekToEnd`.
A group whose choice was not seen needs an operator if it restarts before its first commit, even if it has `earliest`. So does one with `none` that has never read.
