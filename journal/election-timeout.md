# An election timeout that follows the leader's hiccups

**Summary.** A follower waited a random 150 to 300 ms for its leader. It now waits 100 ms on a quiet machine, and up to 300 where leaders have lately stalled and come back.
The simulated longest wait of a failover fell from 237-499 ms to 167-239. **With real processes on a crowded host it was 317 and 369 ms in the last two runs, where the target is 350.**

## The problem

A leader that is paused or cut off closes no connection, so only the timeout finds it. That was half of the longest wait, and the worst draw of a run decided the figure.
It was no safe bound either: a leader that stalled for 200 ms was deposed every other time.

| option | verdict |
|---|---|
| A shorter random range | Not built. Each stall on busy cores would cost an election |
| Followers stand in the order of their seats, 30 ms apart, as after a hangup | Chosen. Alone it cuts the longest election from 300 ms to 216, where the timeout is 200 |
| **The timeout is twice the longest recent silence that a leader has ended** | Chosen. It starts at 200 ms and falls by 10 ms a second, to 100. The longest election is then 116 ms |
| Count the followers' silences too | Not built. A member that is being refilled is slow, which says nothing of the leader |

A silence that outlasts the timeout and ends within a second shows a needless election. The timeout then stays up for ten minutes.
**The cost:** on a machine that has been quiet, the first stall of 100 to 150 ms now causes an election, and did not before.

Each follower's lease follows its own timeout, so a candidate can meet a lease and be ignored. If its log is the better one, it now asks again when the other stands.
No promise rests on any of these times, since reads use ReadIndex.

## Figures

Simulated, one fault at 11 s of `corvane --members 3`, on seeds 1, 2 and 3. CPU is free there.

| the longest wait, ms | before | now |
|---|---|---|
| the sender's leader is paused | 341 / 499 / 424 | 175 / 221 / 239 |
| the receiver's is isolated | 237 / 304 / 250 | 168 / 167 / 196 |

Real processes under the audit: three members at each end, one relay, a round trip of 24 ms and 2,000 messages a second. Each end's leader is paused once and isolated once in 44 s.
Both builds ran at the same time on four cores of a host with a load average of 90, three times.

| | before | now |
|---|---|---|
| p99, which the four faults decide, ms | 268 / 334 / 312 | 195 / 180 / 176 |
| the longest wait, ms | 660 / 1,121 / 748 | **1,127** / 526 / 470 |
| elections in 100 s without a fault, beside 16 busy loops (one run) | 0 | 0 |

The two waits of 1.1 s were probably [lookups](#the-rare-long-wait), and twelve faults under the lab had none over 524 ms. **`failover` itself, with 600 relays, was not run.**

## The rare long wait

Three runs of 60 s on the same mesh, with 14 faults each, had longest waits of 567, 829 and 423 ms. The first two were traced, each to one producer at a new sender, while the others went on after 300 ms.
Its first request repeated a saved message, as one in 32 of the audit's do. A new call knows no checksums, so the sender looked that one up. It hashed and unpacked the whole file up to there, which took 330 and 600 ms.
Only two lookups run at once, so a few more would explain 1.1 s. That wait itself did not recur.

A walk back now unpacks the last 1,024 positions, and then seven times as far as it has come. It still reads the file from its start, but only checks the records before.

| | before | now |
|---|---|---|
| from a first request with a repeat until it is accepted: median; longest, ms (one run each, 22 and 28 requests) | 91; 333 | 34; 149 |
| the same without a repeat | 16; 31 | 17; 48 |
| the longest wait of a run, ms | 567 / 829 / 423 | 317 / 369 |

The host's load average ranged from 30 to 170, and was lowest for the runs with 423 and 317. **The cost:** a lookup that goes far back passes over its first file two or three times more.
To enter the file from its end would save the rest. That was not built: a scan from an arbitrary offset can take part of a payload for a record.

## What is left

Two records of a paused sender, in ms from the pause:

| | |
|---|---|
| The successor says that it serves: the election, and a round trip for its first receipt | 148, 158 |
| A producer's first answer | 227 to 278 |
| Its next message is accepted | 249 to 304 |
| and saved | 306 to 353 |

The second step is 25 ms of the audit's pause, and then one or two round trips in which [the receiver confirms the sender](bugs/cloned-sender-calls-a-skipped-message-saved.md).
Questions go out one at a time, so a producer that asks just after another waits for two. Letting them overlap would save up to a round trip.

## On a quiet machine

`failover --seconds 20` on 32 cores, seeds 52101 to 52103, in turn, without link-time optimisation. 58ffcaa1 has the new timeout, but not the quicker lookup of repeats.

| ms | Median | p99 | Longest wait | Longest gap in the output |
|---|---|---|---|---|
| c8e918b0 | 56, 55, 56 | 388, 362, 240 | 504, 451, 288 | 245, 236, 248 |
| 58ffcaa1 | 61, 57, 62 | 338, 285, 345 | 505, 406, 450 | 152, 151, 188 |

The gap is shorter, and the waits are not. **The median is 2 to 6 ms longer.** It was as long without cut-through, and the cause is not traced.
