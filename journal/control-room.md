# What a control room needs before it acts on a command

**Summary.** The stream was exact and still unsafe to act on. A command arrived 12 s after its producer had given up, and looked fresh. Two gateways under one name both
carried out all 40,000 commands. With the consumer dead and 500,000 unread, status said OK. Messages now have times and deadlines, and readers have heartbeats, leases and a visible lag.
None of it needed a byte on the wire between the ends, where the receiver's status is full, nor a new register.

## Positions

| option | why not |
|---|---|
| Every answer lists the newly saved runs | an answer that a broken call loses is never repeated, and a bookmark moves on without it |
| List the runs of whatever the call has sent | a call that resumes from a bookmark sends nothing before it |
| An index of producers on disk | one more write for each commit, to serve a rare question |
| **The call names a seq, and gets every position from there on** | chosen. It is stateless, and costs a caller that does not ask next to nothing |

The sender remembers the last 131,072 runs. Beyond those it searches its log, back by segments and then forwards, and waits at a hole for the refill. For what it has pruned it says "unknown", and never guesses.
The cheapest memory, a list of the last batches' counts, would make 16,000 producers each scan a whole window under the stream's lock. So the runs are kept by producer.

## Heartbeats

The port knows when it last heard the far end, but relays can keep packets back for 8 s and then pass them off as news. The receiver's status already has a counter that the sender echoes.
So while any reader wants heartbeats, the receiver asks four times a second, and an answer counts as of when it was asked.

On an idle stream under the `corvane` attack, with 600 real relays, 80 heartbeats gave a median of 252 ms and at worst 509, against the limit of 1,500. All nodes together wrote 8.3 MB/s, and 5.3 in the seconds before. That was one run.
On a mesh of one relay, a frozen sender was called dead after 1.26, 1.51 and 1.54 s.

## Leases

[Format 4](format-4.md) planned a register of grants. But a register goes back with its backup, so a token would have needed the session's generation in front anyway.
Each life of a lone receiver has a new generation, which both anchors remember, and each leader has a new term. With a counter behind those, nothing is left to store.
The four numbers do not fit 64 bits, so the token is text of a fixed width, which SQL and every language compare rightly.

| question | choice | what the other would cost |
|---|---|---|
| Does an open call hold the lease? | no, renewals do | a frozen process or a dead machine keeps a call open for many seconds |
| Does a closed call free it at once? | no | the holder could no longer trust its own clock. Takeovers after a kill took 1.30, 1.38 and 1.46 s |
| Does a grant ask the sender? | no | no takeover while the sender is dead, when the last commands are still to be carried out. A displaced receiver's tokens are lower than its successor's in any case |
| Does a token outlast a failover? | no, but its holder gets the next one at once | a leader that stores nothing cannot tell the last holder from one that was displaced |
| Who gets the first lease after a longer outage? | the caller that has read furthest, after 1.5 s | see below |

At first the quickest caller won. A receiver that has lost its disk has forgotten all confirmations, so a standby at position 1 could beat the last holder and repeat the whole stream. That was found by reading, while writing the guide.
It still happened if the last holder was gone too, until [both ends kept the confirmations](bugs/w18-standby-repeats.md).

## Lag

The age of the first unconfirmed message could come from its time of acceptance. But the log has no index, so following a reader would read the whole stream once more at each end.
Each end notes once a second how far the stream is saved, and reads the log only for a reader that stands before those notes, as after a restart.

## Evacuation

| option | cost |
|---|---|
| Reverse the stream in place: a batch closes intake, and the ends exchange roles | a new sign and checkpoint field. Both anchors change hands at once, which the rules of admission exist to refuse. Old receipts would be the wrong end's |
| A second stream in the other direction | readers, marks and producers' numbers all start anew, and nothing orders the two streams |
| **Move the sender to Halden, as for a lost site** | a new key from the office for each move |

All that was missing was a way to be sure that nothing accepted is unsaved. `scree drain` stores its order, since a restart or an election would otherwise open the intake again. Producers see `WINDOW_FULL`, which every client already waits out.
In the drill a move stopped the stream for 6.3 and 6.7 s. Five of those are `scree publish` making sure that the sender which it shuts out is not running.

## The cost

A message without attributes is stored as before. The main job now pays for a reading of the clock for each request, at most 13 bytes of log for each millisecond, one remembered run for each request, and 9 bytes for each message read: 0.9% of a reader's traffic, and 0.03% of the mesh's.
These are of `calm --seconds 10`, seeds 79001 to 79003, in turn on a quiet machine of 32 threads and without LTO. The audit asks for nothing new. `corvane` was not run.

| | before (67ab14d) | after (ccc03cb) |
|---|---|---|
| cores in all | 6.61, 6.43, 6.20 | 6.75, 6.50, 6.36: up by 2.1, 1.1 and 2.6% |
| median wait, ms | 42.6, 39.3, 39.3 | 40.5, 39.3, 39.7 |
| 99th percentile, ms | 48.5, 43.9, 45.3 | 46.2, 43.9, 44.8 |

That is under the 3% allowed, but more than the counts explain. Three pairs cannot tell it from noise, and it was not profiled.

With a deadline and a key on every message, positions, heartbeats and a lease, against none of them, at 40,000 messages of 1 KB a second over one relay. These are CPU seconds for 200,000 messages, in turn, of a test build on a crowded machine:

| | none | all |
|---|---|---|
| sender | 6.08, 6.57, 5.74 | 6.67, 6.81, 6.61 |
| receiver | 4.10, 4.43, 3.93 | 4.52, 4.46, 4.36 |

So using everything costs the two ends about 9%, by the medians. Those attributes add 3% to each message's bytes, and the checksum takes a second hash.
