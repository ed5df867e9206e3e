# A new Kafka group's end was told to others with its `client.id`

**Found by** an independent test of [the fix for the skipped backlog](new-kafka-group-skips-an-outages-backlog.md), which had brought it.

**How it showed.** A new group's consumer paused its partition, and ten records were saved. A consumer of another group with the same default id asked for the end. It was told 5 instead of 15, and got those records.

**Cause.** The end of a group's first call went to everybody with a member's id, until one of them fetched or 30 s had passed.

**Fix.** A member asks for an end as soon as it has heard of no offset, even with its partition paused. So the first connection that asks for either end gets that earlier one, and so does any within 0.5 s.
All others are told the present end. That begins anew when those connections have ended, or when the client is told of no offset again.

| Option | Why not |
|---|---|
| Only for ids that name their group | librdkafka's and kafka-python's groups would skip the backlog again |
| Only on the group's own connection, or from its address | Clients ask on another connection, and a proxy or NAT may give that another address |
| Only the very first question | A monitor that polls would often be first, and the group would then skip |
| Answer with a made-up offset, whose Fetch would name the group | Programs would see that offset, and could commit it |
| Refuse when two ask | Any two new groups with a default id that start together would stop |

**Tests.** `test_once_it_has_asked_for_an_end_a_neighbour_with_its_id_is_told_the_present_one` and the two after it, in `tests/test_kafka_starts.py`.

**What remains.** The question names no group, so a neighbour's has the same bytes as the member's. One that asks before the member, or within 0.5 s of it, still gets the earlier end:
`test_nor_is_a_neighbour_that_asks_before_the_member_told_the_groups_end` is expected to fail. If it stays connected, and the member asks over 0.5 s after it, the member is told the present end and skips the backlog.
Before, that took a neighbour's Fetch. A `client.id` of its own avoids both.
