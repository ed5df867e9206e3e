# Trying to break the guarantee

**In short.** Somebody who wrote none of the layer read its proof and code as the gang would, and fuzzed its frames. One
attack broke promise 4 for ever, without a single strike. That and four smaller defects are mended, each with a test that
failed before. Some steps of the proof still rest on assumption 2 rather than on the code.

## False alarms

Step 3 sorted packets into those that fail and those that arrive, and step 4 took the latter for distinct bytes. But a timeout
freed a packet's bytes at once, while its strike waited for the deadline. So the first corrupt relay answers every packet with
a timeout at once, and then delivers it as late as the timetable allows. Every packet carries the same oldest bytes, none fails,
and no flow ever leaves the gang. Found by reading, and then played as `false_alarm`.

| way out | verdict |
|---|---|
| strike for a timeout even if the delivery follows | argued only: a stall of TCP would earn strikes again |
| free bytes only at the deadline | argued only: every loss would hold the window for a whole timetable |
| a flow heeds no timeout after its first false one | argued only: a strike can end many flows, and each would waste a full packet |
| a class heeds none until as much has really failed | chosen: it adds one `T` to the cost of a strike |

Messages a second with the fast router off, one seed each. The honest path of `needle` carries about 24,000.

| workload | gang | before | after |
|---|---|---|---|
| `needle --seed 7701`, 50 s | `false_alarm` | 2,245, with no strike | 39,992, all that was offered |
| `needle --seed 7703`, 60 s | `leak+false_alarm`, share 0.6 | | 17,442; `leak` alone leaves 31,642 |
| the same | `leak+false_alarm`, share 0.95 | | 25,029 |
| the same | `lift+false_alarm+jam` | | 40,001 |
| `wild lone --seed 7702`, 80 s, a path of 8.9 Mbit/s | `false_alarm` | | 956 |

## The other defects

- **A better answer lost the priority of the one that it replaced.** A corrupt taker could thus send its honest giver's
  due timeout to the back of the queue, and the blame would fall on the honest link before it. By reading.
- **A beacon outlived its key.** After an endpoint's key was retired, relays answered its next life with a beacon that it
  took for a forgery, and so could never outbid. By reading.
- **A relay that was fed an old beacon** held each packet for as long as its clock was slow, with its books open. By fuzzing.
- **A taker that hung up at once was dialled without pause,** as far as the transport allowed. By fuzzing.

The fuzzer found no panic, no overflow and no books out of balance. It ran for about eight minutes on each of `timed` and `ladder`.

## Left open

These were argued, and not played.

- **Classes order one connection, and a link has two.** Answers from `u` to `v` compete with packets from `u` to `v`
  whatever their classes, and a corrupt taker can have one packet answered once for each relay beyond it. Nor do classes order the links
  of a shared line, onto which the gang can dump its hoard. Assumption 2 now says that `D` includes both.
- **The 48 MiB** cover packets on their way out. One that a corrupt taker leaves unconfirmed stayed until its answer was due, which is [now mended](guarantee-limits.md#the-68-mbits).
- **Over TCP** 1,024 confirmations, 1,024 short answers and a read's worth of notes come to a little more than the 4,096 frames for which a neighbour is cut off.
  `Received`, old beacons and unasked answers count against no cap.

Three more were argued, and mended afterwards by the layer's author. Stale packets of the far end counted as news, though receipts and not acknowledgements free the window: news is now as old as the packet that it answers.
Packets that were abandoned at the end of a turn earned nothing, and now get their credit back. A turn's length followed the ceilings of classes that fit no path, and now follows those that deliver.
