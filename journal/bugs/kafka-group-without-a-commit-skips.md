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
may it choose again, and its fetch is refused if a record has just come. [Which end was chosen](kafka-group-gets-a-neighbours-start.md) was at first still learnt from the calls. It now counts [only if the `client.id` names the group](../kafka-asks-or-refuses.md#groups), which replaces the fixes below that match calls.

| tried on paper | why not |
|---|---|
| store the end at the first join | `earliest` would skip the whole log |
| refuse a second start without a commit | it stops each `earliest` consumer that restarts early |
| give an old answer to the next ListOffsets | it falsifies every lag |
| store the start as a commit | it would release records for pruning, and forbid seeking back |

An independent test of that fix found seven more, all mended:

| case | fix |
|---|---|
| A group that began while the receiver caught up was later given offset 0 | An end that is not known is stored as such, and the offset that was told counts |
| A member that called `assign` again chose again | It is told where it began |
| Strangers were told the stored end, which was meant for a group that chose again | Ends are always true, and the fetch is refused instead |
| A group that only waited for the sender was taken for another reader, and refused | A group that has asked for its offset is no seeker |
| kafkajs asks for an end even if it seeks | The offset of its first fetch counts, if that is lower |
| A cursor that opened before the sender was heard, as at an upgrade, counted for nothing | It counts once groups are served |
| A member whose session had run out in an outage read without leaving a trace | Its connection counts as a member's |

A later one found that a consumer which fetched at the end, sought back and ended before a commit went on at the end. A lower fetch on that connection now moves the start there.
If the connection may be that of several new groups, they are refused.

## Test

`tests/test_kafka_starts.py`, and `test_a_group_that_has_committed_nothing_goes_on_where_it_began` in `tests/test_kafka_offsets.py`.

## Cost

A second round trip to the sender for a new group's first offset. A program that subscribes, never commits and wants the latest at each start must use `assign` or `seekToEnd`.
A group whose choice was not seen needs an operator if it restarts before its first commit, even if it has `earliest`. So does one with `none` that has never read.
