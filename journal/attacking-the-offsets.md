# Attacking Kafka's offsets

**Summary.** Somebody who had written none of [the revisions](offset-revisions.md) attacked them on real processes. Six cases gave a group a wrong offset, and one stopped a group. All are mended, and were played again.
The wrong answers came from reading the code for what a long wait or a forgetful sender changes. Random faults found none of them.

## What was found

| case | what the group was told | in 5ae2a426 |
|---|---|---|
| The sender is paused for 10 s, and librdkafka has two asynchronous commits under way. The first is told to retry, and lands behind the second | 10, after 100 was acknowledged | right |
| The sender is paused. A client gives up a connection with over 16 commits waiting, and commits on another | 3, after 1,000 | not tried |
| The sender's site is emptied while the coordinator waits for an excused member. Later the receiver's site is restored | 10, after 20 | refused |
| The sender's anchor is lost and the receiver's site restored, and an operator overrules | 10, after 20 | the same |
| The same, with both copies of the sender's revision damaged instead | 10, after 20 | it has none |
| `--start-over` at the receiver that began the stream, and then the sender's site is emptied | no offset, in place of a refusal | not tried |
| Consumers hang up during their first join, and start again within the session timeout | nothing for 30 s, when the script gave up | the same |

The fifth is mended only where the session needs an overrule. A restore that the handshake cannot see, in the same outage as that damage, remains [a limit](../docs/promises.md#limits-of-any-system).

librdkafka itself resends asynchronous commits out of order when the receiver dies. The group is then told the last that was acknowledged, which need not be the highest. So the promise now names synchronous commits.

## What held

| attack | result |
|---|---|
| Four groups commit and ask without a pause, at ends of 1, 3 and 5 members, through kills, pauses, partitions, handovers, restored and emptied sites, and overrules | No old offset in over 900 faults. 116 of them were after the last mend |
| The sender grows into a group, or is evacuated; folders come from 5d7c667 or 5ae2a426. Then the receiver's site is restored | Right before the restore, and refused after it |
| 200 groups make 9,000 to 13,000 commits a second, with data folders in memory | A light producer's median stayed at 5 to 6 ms |
| 1 or 32 connections send 560 to 930 MB a second, with the API's longer turns | Another client's questions had a p99 of 5.5 to 7.5 ms, against 4.6 to 6.7 with the short turns |
| A full receiver with segments of 256 KiB undoes commits, while ends are killed and the sender's folder is emptied | No loss in three runs of 90 s |
| 600,000 messages at 350 MB a second, so through the sealer's thread, while the receiver and a relay are killed | All as sent |

The gossip's two mends were only read.

**A cost of the mends.** If the sender's site is restored or emptied and the receiver has just restarted, an overrule now has all groups refused, even if their offsets were current. Nobody can tell that case from the fourth above.

## Mistakes

- The storms' own clients had one commit under way at a time, which is why they could not find the first two cases.
- Their producer ended at the first fault or stop, unnoticed. Only about 250 of the faults met a stream under load, and that was 500 messages a second.
- The first scripts restored a folder that was not the anchor, and so passed. A script that set an offset twice gave a false alarm.
