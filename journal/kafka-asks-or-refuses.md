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

**What is a bound in time.** A group with an unknown start may choose again while neither end has moved. If one moves between that answer and its ListOffsets, its Fetch there is refused.
That guard goes by the `client.id` alone, so it errs towards refusing. It misses a ListOffsets that comes over 10 s late, and it is lost if the receiver restarts or fails over before the Fetch.
The guard now also covers a second choice within one generation, and a start that pruning has moved.

**Cost.** A librdkafka, kafkajs, kafka-python or franz-go group with its default id is refused if it restarts or rebalances before its first commit, once the stream has moved. Each new cursor of a named member without a commit waits for one sync.

Java 4.3 with its default id, as a plain and as a static member, went on at its start after a restart without a commit. Neither franz-go nor sarama was run; the tests make their calls.

## kafkajs

kafkajs has one batch in flight, and an error hands that batch's number to the next send that waits. So an error is a question: is there another? The sender asks it at the first batch of any connection
that did not issue the producer's id, and again after a change of term. It holds that batch until the failed sends have woken, answers with a retriable error, and takes it if it is also the next to come.
Otherwise it fences the producer. It also fences, with no bound in time, whenever one connection brings two different batches under one number.

- **Holding beats repeated errors.** Each error doubles the sleep of a chained producer, and a held request keeps the lock at which the others gather.
- **ApiVersions 2 does not mark kafkajs,** as the review had supposed. It caches the versions, and sends none on later connections. The mark is Produce 7 on a connection with no other ApiVersions. sarama with its defaults should match too, and then only pays the second.
- **A wrong guess: that sleeps grow with the sender's downtime.** A first version stored the time each second, to know it after a restart. But while no broker answers, all sends wait for one shared `connect`,
  and with the client's default of five retries they fail for good. Sleeps grow only while a broker answers and knows no leader. The leader has seen that time itself, so the file went.
  The hold is 1 s plus 1.4 times that time, and at most 31 s. A member that leads straight after its own start assumes the most. The producer's age caps it.
  With a fixed second, stock kafkajs was reordered in 4 of 8 plays without a majority for 6 to 32 s. Its sleeps had reached 17 s.

**What is a bound in time.** The probe misses a send that sleeps through it. That takes three or more failures in a row which the leader has not seen as a time without a leader, such as at a member that is cut off,
or through a proxy that drops connections after their first request, and no other waiting send that shows up instead. `maxRetryTime: 500` keeps each sleep within the probe.

**Cost.** A chained producer resumes about 1.5 s later after a reconnection, and uses up one retry. After a long time without a leader, it also sleeps once or twice more, for up to 30 s each. Each kafkajs batch is decompressed a second time and hashed. No other client's path changed.

## Smaller stops of the same round

| what | cause | fix |
|---|---|---|
| A producer's `scree-deadline-unix-us` was an ordinary header | Scree's names were not reserved | It is the deadline. Any other use of either name is refused, over gRPC too. Dropping `scree-accepted-unix-us` would have lost a bridge's data in silence. |
| Vanished consumers kept their seats for 16 minutes | Keepalives do not run while data is unacknowledged | `TCP_USER_TIMEOUT` of 40 s on every client's socket. 100 consumers were served again after 43 s. Behind a TCP proxy, the proxy's own timeout decides. |
| sarama's defaults could not consume | ListOffsets 4 and LeaveGroup 2 were not served | Every version before tagged fields is, which is Kafka 2.3. Unknown tags could take far more memory than a request pays for, so later ones are still refused. |
| A consumer that keeps its own offset was refused after pruning | JoinGroup checked an offset that it never uses | Only OffsetFetch refuses a pruned offset. Telling it was rejected, since some clients compare it with the start and jump. So a start that is pruned is now refused there too. |
