# Kafka: ask, or refuse

Two wrong answers were listed as beyond any broker. An independent review showed both with stock clients: a new group skipped five records beside a monitor in its own program,
and kafkajs's sends were acknowledged out of order after a restart. In both, the front end took what it saw at face value. Now it gets the fact from the client, or refuses.

## Groups

ListOffsets and Fetch name no group. 337 lines matched them to members by address, id, timing and the lives of connections, and each independent test found another wrong match.
franz-go showed the other side: it spreads its calls over three connections, and was never matched.

A start is now the lowest Fetch under a `client.id` that a member has joined with, and that has the form `consumer-GROUP-...`. It is synced before the answer. The id is part of the member's id,
as in Kafka, so the stored roster carries it through a restart or a failover. That also mends the start that was missed when the receiver restarted just before the first Fetch.

| option, on paper | why not |
|---|---|
| any id that contains or equals the group | programs often use their own name for both, and for their monitors too |
| Java's form, without the membership | `consumer-scada-watch-1` names both `scada` and `scada-watch` |
| keep the match on kafkajs's own connection | it asks for an end even if it seeks, so the Fetch had to be matched anyway |
| trust the starts that format 5 inferred | each may be a neighbour's; they count as unknown |
| refuse every second choice | each rebalance on a quiet stream would need an operator |
| refuse a moved end for as long as the group has no commit | one such group would shut out every `kcat -o end` with the default id |

**The second choice.** A group with an unknown start may choose again while neither end has moved. If one moves between that answer and its ListOffsets, its Fetch there is refused.
That guard goes by the `client.id` alone, so it errs towards refusing. It first missed a ListOffsets that came over 10 s late, and was lost if the receiver restarted before the Fetch.
It now lasts until the group commits or has no members, and is stored with the offsets before each answer that it concerns. Ending it at the first Fetch that it admits was rejected, since that may be a neighbour's.
So the last option above is taken after all, but only for a live group that has chosen twice, which its next rebalance would refuse anyway.
The guard now also covers a second choice within one generation, and a start that pruning has moved.

**Cost.** A librdkafka, kafkajs, kafka-python or franz-go group with its default id is refused if it restarts or rebalances before its first commit, once the stream has moved. Each new cursor of a named member without a commit waits for one sync.

Java 4.3 with its default id, as a plain and as a static member, went on at its start after a restart without a commit. Neither franz-go nor sarama was run; the tests make their calls.

## kafkajs

kafkajs has one batch in flight, and an error hands that batch's number to the next send that waits. So an error is a question: is there another? The sender asks it at the first batch of any connection
that did not issue the producer's id, and again after a change of term. It answers that batch with a retriable error until the failed sends have woken, and takes it if no other has come.
Otherwise it fences the producer. It also fences, with no bound in time, whenever one connection brings two different batches under one number.

- **Holding the batch failed.** It would have spared a chained producer the doubling of its sleep. But an older send's Metadata waited behind the held request, and its own sleep began only then: 5 of 10 plays with outages of 1.5 to 5.3 s gave `0, 2, 1`. With errors at once, none of 30 plays with outages of up to 12 s did.
- **ApiVersions 2 does not mark kafkajs,** as the review had supposed. It caches the versions, and sends none on later connections. The mark is Produce 7 on a connection with no other ApiVersions. sarama with its defaults should match too, and then only pays the wait.
- **The probe grows with the outage:** 1.5 s plus 1.4 times the time without a leader, and at most 31.5 s. The producer's age caps it. A leader stores the time each second, so that it knows its downtime after a restart.
- **A wrong guess: that a single sender's downtime does not matter,** since all sends wait for one shared `connect` while no broker answers. The stored time was taken out, and a test with an outage of 12 s passed twice and then gave `0, 2, 1`.
  A later send connects by itself, while the earlier one still sleeps in that `connect`.
  With a fixed hold of a second, stock kafkajs was reordered in 4 of 8 plays without a majority for 6 to 32 s. Its sleeps had reached 17 s.

**What is a bound in time.** The probe misses a send that sleeps through it. That takes an outage of over about two seconds which the sender has not seen, such as that of a proxy, or a member that is cut off alone,
and a newer send that comes first while no other shows up. `maxRetryTime: 300` keeps each sleep within the probe. Counting from the producer's last batch would close that, but behind a proxy that closes
idle connections it would hold each command for 31 s.

**Cost.** A chained producer resumes about 2 s later after a reconnection or a failover, and later still after a downtime, and uses up three retries or more. Its last sleep can last as long again as the probe. Each kafkajs batch is decompressed a second time and hashed. A sender that has seen kafkajs syncs one small file each second. No other client's path changed.

## Smaller stops of the same round

| what | cause | fix |
|---|---|---|
| A producer's `scree-deadline-unix-us` was an ordinary header | Scree's names were not reserved | It is the deadline. Any other use of either name is refused, over gRPC too. Dropping `scree-accepted-unix-us` would have lost a bridge's data in silence. |
| Vanished consumers kept their seats for 16 minutes | Keepalives do not run while data is unacknowledged | `TCP_USER_TIMEOUT` of 40 s on every client's socket. 100 consumers were served again after 43 s. Behind a TCP proxy, the proxy's own timeout decides. |
| sarama's defaults could not consume | ListOffsets 4 and LeaveGroup 2 were not served | Every version before tagged fields is, which is Kafka 2.3. Unknown tags could take far more memory than a request pays for, so later ones are still refused. |
| A consumer that keeps its own offset was refused after pruning | JoinGroup checked an offset that it never uses | Only OffsetFetch refuses a pruned offset. Telling it was rejected, since some clients compare it with the start and jump. So a start that is pruned is now refused there too. |
