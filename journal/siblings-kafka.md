# The Kafka front end: leads, and a check

## Leads that were no new bug

| lead | what was done | result |
|---|---|---|
| kafka-python rewinds its numbers when it splits | 200 records in batches beyond the window, and an oversized one in three ways | in order; it ends at the oversized one |
| A sender group loses its revision | all its data folders emptied, and the receiver's table put back | refused |
| A storm dropped all offsets, with no receiver's disk lost | read | the same case: a restarted receiver cannot be told from a restored one. The manual now lists it |
| A commit releases records before it is durable | read | mended before, and tested |
| Heartbeats wait behind a commit | read | the member can expire, but its commit has been applied. Kafka's answers must come in order |
| An old heartbeat vouches for the high watermark | read | it is never older than the cursor, so it can be stale only at a receiver that was replaced while cut off. Left |
| K2, lost or damaged anchors; K18, retries after pruning | their scripts and tests | pass. Both anchors restored stays a limit |
| K23, no offsets without the sender | read | [needed for safety](offset-revisions.md) |
| K38, a failover run never reached its check | the storms below | they do. kafkajs at a leader that stays frozen was not tried |

## The check

At c86c7c44, the outside check with stock clients passed 15 of 15 cases.

Seven storms had librdkafka, kafka-python and kafkajs produce, two named groups consume, and new groups start twice without a commit. Both ends pruned hard. Leaders were killed, paused,
emptied and restored from old data folders, the clients' ports were cut, and consumers were killed.

| commit | seeds | members | acknowledged records | skipped, replayed after a commit, reordered or at a wrong offset |
|---|---|---|---|---|
| 8d2f5662 | 5901 to 5904 | 1, 3, 3, 1 | 137,597 | 0 |
| c86c7c44 | 5905 to 5907 | 1, 3, 3 | 67,251 | 0 |

Of 272 new groups, 140 went on at their second start, 118 had their fetch refused, as for a pruned start, 9 were refused as groups, 4 got a rebalance error, and 1 got nothing within 20 s.
Not played: the Java client, TLS, and power cuts within these storms.
