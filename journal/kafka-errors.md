# What Kafka's clients do with our errors

Read in the sources of librdkafka (2.17 in development), kafka-python 3.0.13, kafkajs 2.2.4 and the Java client (4.5 in development). Java was only read, and not run.
"Told" means that the program gets an error. For kafkajs, most cells come from its table of which errors are retriable.

| call | error | librdkafka | kafka-python | kafkajs | Java |
|---|---|---|---|---|---|
| Produce | NOT_LEADER, REQUEST_TIMED_OUT, NOT_ENOUGH_REPLICAS, CORRUPT_MESSAGE | retries | retries | retries | retries |
| | MESSAGE_TOO_LARGE, RECORD_LIST_TOO_LARGE | told; raises its epoch, and is fenced | splits, then ends | told; is fenced | splits at the first; else as librdkafka |
| | PRODUCER_FENCED | told | ends | told, as an unknown code | ends |
| | POLICY_VIOLATION, INVALID_RECORD, TOPIC_AUTHORIZATION_FAILED and other final ones | told; is fenced | ends | told; is fenced | told; is fenced |
| Fetch | NOT_LEADER | retries | retries | retries | retries |
| | TOPIC_AUTHORIZATION_FAILED | told once, and keeps its place | told | told | told |
| ListOffsets | OFFSET_NOT_AVAILABLE, NOT_LEADER | retries for a reset; a search is told | retries | retriable | retries |
| | TOPIC_AUTHORIZATION_FAILED | told, and then applies `auto.offset.reset` | told | told | told |
| OffsetCommit | NOT_COORDINATOR, COORDINATOR_LOAD_IN_PROGRESS | retries | retries | retries | retries |
| | OFFSET_OUT_OF_RANGE, GROUP_AUTHORIZATION_FAILED, GROUP_MAX_SIZE_REACHED, OFFSET_METADATA_TOO_LARGE | told | told | told; only a Fetch makes it reset | told |
| | UNKNOWN_MEMBER_ID, ILLEGAL_GENERATION, REBALANCE_IN_PROGRESS | told | told | not retried | told |
| OffsetFetch | COORDINATOR_LOAD_IN_PROGRESS | retries without limit | retries | retries | retries |
| | GROUP_AUTHORIZATION_FAILED | told, and does not start | told | told | told |
| JoinGroup | NOT_COORDINATOR, COORDINATOR_NOT_AVAILABLE | retries | retries | retries | not read |
| | GROUP_AUTHORIZATION_FAILED, GROUP_MAX_SIZE_REACHED and other final ones | told | told | told | not read |

None of these moves a consumer in silence. The errors of Heartbeat, SyncGroup and LeaveGroup are Kafka's own for the same cases, and were not gone through.

Four that Kafka would send are avoided:

| error | why |
|---|---|
| OFFSET_OUT_OF_RANGE for a Fetch | every client jumps to an end |
| OUT_OF_ORDER_SEQUENCE_NUMBER | clients number their records anew, and kafka-python takes a new id |
| NOT_COORDINATOR for an OffsetFetch | [librdkafka never asks again](bugs/librdkafka-stuck-after-not-coordinator.md) |
| LEADER_NOT_AVAILABLE for ListOffsets | [librdkafka's search gives "the end"](bugs/time-search-in-an-outage-skips-everything.md) |
