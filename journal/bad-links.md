# Promise 4 on narrow, jittery and lossy links

**In short.** The links were not the limit. One QUIC link with a backlog carries 70 to 92% on every case below, and the mesh then lost half of that to
small packets, needless repeats and the scheduled mode's turns. The router is now patient behind a backlog, a link says when it is busy, and a chain skips that mode.

Real figures are percent of the link from 30 to 90 s, on four relays in a row (three at 200 ms), offered a quarter more than they carry. The links are emulated behind a TUN device.
The three cores were shared with builds, so the wide cases vary by 20 points and more. Runs in which the emulator itself was late are marked.

| Links (Mbit/s) | Target | Before | After | Later runs |
|---|---|---|---|---|
| Lines of 0.25 | 33 | 21 | 37, 40, 42 | 28 |
| Lines of 0.5 | 50 | 23 | **43, 45, 47** | 45 |
| Lines of 1, 5% loss | 50 | 21 | **41, 43, 44** | 49 |
| 25, jitter 30 ms, 1% loss | 60 | 48 | **53** (late) | 27 (late) |
| One LTE-like link of 10 | 70 | 64 | 74 | 71 (late) |
| One satellite link of 10 | 70 | 53 | 79 | 61 (late) |
| 8, jitter 200 ms | 40 | 25 | 48 | 39 |
| 4, reordering by 50 ms | 40 | 21 | 53 | 56 |
| Clean lines of 10 | 75 | 73 | 77 | |
| What a CUBIC flow gets beside it | 30 | 26 | **28** | |

Each figure is one run. *After* had a patience of 12 times the step between answers, and the later runs 6, with a window that keeps its gain in a start. What landed has 8, and **was not run on real processes.**
Simulated, it gets 44% of lines of 0.25 and 61% under jitter with loss, in the two tests that used to fail. *After* also had the newer router.

## Where it went

Counts of each kind of frame and datagram, on lines of 0.25 and 0.5 Mbit/s:

| Cause | Share of the line | Now |
|---|---|---|
| Reports, two for each packet of 4,000 bytes | 12% | Packets of up to 16,000 bytes, and one report while a backlog lasts: 3 to 4% |
| Probes for disjoint paths, where no further one can exist | 5% | None once all neighbours of an end are taken |
| Pings to gauge a line that has one neighbour, 50 a second on wide links | small | One a round |
| One reply that is late writes off the link's whole queue | 27 packets each time at 10 Mbit/s | `Input::Busy` |
| The scheduled mode's turn | From 33% to 0-20%, for a third of the time | Skipped in a chain |

## Each change

Simulated on two seeds unless they are called real. Seeds differ by up to 10 points on the narrow lines.

| Change | Gain |
|---|---|
| A link says that it is busy, beside the patient router | 200 ms of jitter: 36, 32 to 45, 37. Nothing elsewhere |
| The window no longer grows with the queue that it makes | 1 Mbit/s with loss: 36, 53, 47 to 51, 43, 50. Up to 10 s had been in flight |
| Packets of 16,000 bytes for 8,000 | Real: 45 to 51 at 1 Mbit/s, and 47 to 49 at 0.5 |
| The line's gauge bears the same queue | A small mesh behind an LTE-like line, real: 56 to 72, together with that window |
| Old losses excuse no overflow | A modelled CUBIC flow: 50% to 66% |

**Fairness.** A link that had once seen six losses could save up six at each overflow, for as long as it remembered them, since the bound was a count and not a rate.
A real trace showed it at 0.03% of usual loss. The bound now follows the rate. The modelled line never showed the fault: `a_line_that_was_once_lossy_is_shared_with_tcp` passes with the old bound too. Real runs on starved cores still left the flow 12 to 16%.

**The trial of TCP** was judged by the bytes written. A new connection is given the last one's whole queue, so with deeper queues TCP won trials that it had lost. It now counts what is acknowledged.

## What failed

- **Patience wherever a backlog stands.** In a flapping siege of 60 relays it took the stream from 62% to 21%, and to 36% without the links' longer allowances. So it now ends at 5% loss, unless the mesh has only one path.
- **A smaller gain on the window whenever a backlog stands.** A start with a backlog reached 10,000 messages a second where it had reached 64,000. The gain now falls only as far as patience makes up the RTT.
- **Patience beside a backfill.** Live messages behind a link that narrows waited over 5 s on 19 of 24 seeds, against 3. By reading, they pass bulk only at the origin, so there is now none while bulk waits.
- **One ping a round for a lone neighbour, even in a stall.** A batch that crosses in floods alone then missed its time. By reading, each flood waits for a ping.
- **Patience of twice the queue.** It feeds itself up to its bound: 1.6 s in flight on clean links, against 0.7 by the steps between answers, for 5 points.
- **Counting an overtaken packet as lost.** By reading, its report then blames nobody. It counts as late.
- **No parity behind a backlog.** It gave 10 points under jitter with 1% loss, and cost 10 at 5%.
- **One test for jitter in place of two.** It ended the needless parity on narrow lines, and took 30 ms of jitter with 5% loss from 70% to 4%.
- **No brake.** It changed nothing behind a backlog. It stays for loads just under a line's width, which were not measured.
- **Deleting the trial of TCP for a standing queue** gives up to 13 points on the narrow lines in this window, since all links have their first at 64 s. It is all that finds a shaper of UDP, so it stays.

## What stands in the way

On a line whose queue holds four datagrams, a link takes the bursts of the node's other connection for jitter, and the overflows for its usual loss. Clean links of 1 Mbit/s then spend 11 to 20% on parity and 6 to 10% on resends.
One window for each line would mend that, and no rule of one link did.

Nobody has attacked the patience with gangs made for it. Beside `drip`, the longest gap rose from under 1 s to 3 or 4, before losses ended the patience.

Relays do not report their own send queues, so `delays` and `drain` still infer them. Relays of 0.4.0 could not, so that inference would have had to stay.

## Seed 22

`scree-sim chaos --whole --aimed` left 97 messages unsaved there. Nothing was stuck: the scheduled mode sent alone, the window held 16 messages, and once those had arrived only a poll fetched the receipt, after 0.3 to 1 s.
It now asks after 10, 30, 90 and 270 ms. The seed ends in 14 s, where it took 60 and more.
