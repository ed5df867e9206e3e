# A new Kafka group's end is told to others with its `client.id`

**Found by** an independent test of [the fix for the skipped backlog](new-kafka-group-skips-an-outages-backlog.md), which had brought it.

**How it showed.** A new group's consumer paused its partition, and ten records were saved. A consumer of another group with the same default id asked for the end. It was told 5 instead of 15, and got those records.

**Cause.** The end of a group's first call went to everybody with a member's id, until one of them fetched or 30 s had passed.

**A fix that was undone.** It is kept as [a patch](../patches/first-asker-gets-the-end.patch). A member asks for an end as soon as it has heard of no offset, even with its partition paused. So the first connection that asks for either end gets that earlier one, and so does any within 0.5 s.
All others are told the present end. That begins anew when those connections have ended, or when the client is told of no offset again.

| Option | Why not |
|---|---|
| Only for ids that name their group | librdkafka's and kafka-python's groups would skip the backlog again |
| Only on the group's own connection, or from its address | Clients ask on another connection, and a proxy or NAT may give that another address |
| Only the very first question | A monitor that polls would often be first, and the group would then skip |
| Answer with a made-up offset, whose Fetch would name the group | Programs would see that offset, and could commit it |
| Refuse when two ask | Any two new groups with a default id that start together would stop |

**Attacked, and undone.** An independent test made a new librdkafka group skip ten records in three ways, twice each, and in none with the earlier program. One answer was lost and only the client's side was reset, so the dead
connection kept the claim. Or a monitor with the default id took the claim, when the member asked 1 s late or reconnected. A skip is worse than the replay that was mended.

**Still open.** The question names no group, so a neighbour's has the same bytes as the member's, and each way to choose between them can choose wrongly. Telling both the earlier end errs toward a repeat.
A `client.id` of its own avoids it. The test is `tests/open_bugs/readers/kafka-new-group-gives-others-an-old-end.py`.
