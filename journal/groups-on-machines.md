# Groups on separate machines

**The question, written before the run.** The lab imitates a power cut by undoing unsynced writes, and a dead process still resets its connections. With real syncs, real silence
and machines that are really destroyed, is every accepted message output once and in order, and how long do clients wait? The smallest test has a machine for each of six members, three for relays and one for the clients.

**The answer: all 1,650,000 messages were right.** In the second of each of nine failovers, the p99 was 0.40 to 0.55 s.

## Method

One run of aef045e4, built without link-time optimisation: 330 s at 5,000 messages of 1 KB a second, which is an eighth of the full rate. Members had 4 cores each. Three machines of 8 ran 200 relays, 133 of them corrupt, on flapping links.
`scree-lab conduct` was told of no fault, so it excused nothing. The machines tunnel their traffic, and their processors differ.

| at, s | fault | outcome |
|---|---|---|
| 5-50 | each of the six members loses power in turn, and its unsynced writes | four failovers: 548, 510, 540 and 406 ms |
| 59-99 | each is cut off from everybody for 4 s | five failovers: 489, 466, 396, 550 and 516 ms |
| 107, 119 | all three of the sender lose power, and later all of the receiver. They are started 1 to 2 s after | both go on unattended. The longest wait is 3.5 s |
| 135, 138 | a follower of each end is destroyed, and a fresh machine takes its key | both are refilled under load |

Two more members were to be destroyed, so that the stream depended on the newcomers. Making those took so long that this came after the run's end. So **no leader was destroyed,** only cut off and powered down.

The median was 71 ms on a round trip of 23, with 23 crossings. That was the router of 5d7c667.

## Leaders that are destroyed

**The question, written before the run.** If each end's leader is destroyed with its disk, then replaced, and the next leaders are destroyed too, so that the stream depends on the newcomers, is every accepted message still output once and in order?

**The answer: all 4,000,000 were right,** and by the end none of the six first machines was left.

One run of 5ae2a426: 400 s at 10,000 messages a second, through the same kind of mesh. The sender's members had 4 cores, the receiver's 3, and the relays' three machines 6 each.

| at, s | destroyed | who led next | the p99 of that second or the next, ms |
|---|---|---|---|
| 26 | the sender's leader | a first member | 583 |
| 35 | the receiver's leader | a first member | 1,081 |
| 139 | the receiver's next leader, about when the first one's replacement was refilled | that replacement | 651 or more |
| 145 | the sender's next leader | the first one's replacement | 833 or more |
| 267, 297 | the last first member of each end, both followers | | |

The machines were too small for timing: the sender's leader used over 90% of its cores, and the host took up to a tenth of others'. The median was 117 ms.
After the last fault, each commit waited for a follower whose disk and cores were contended, and waits rose to 2.0 s. That is the likely cause, and was not traced.
