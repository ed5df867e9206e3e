# Links that narrow all at once

**In short.** When fast links suddenly became very slow, megabytes that were already queued on them blocked the stream
for a minute. Nodes now reset a connection that they give up, and offer a link little until they have timed it again.
The gap is now 5 to 28 s. The simulator and the lab both passed a version that still collapsed on a real kernel's
queues.

A link's *width* is its measured capacity. A *lane* is a route that the stream depends on, and a *scout* a spare copy
that tries another. [The glossary](glossary.md) has the other terms.

**Problem.** When fast links dropped to 0.2 Mbit/s, nothing was saved for a minute.
[The last fix](link-width.md#paths-below-1-mbits) offered an idle link one round trip's worth at 500 MB/s. That constant
was fitted to one test, and no such bound can help a link that is busy when it narrows. `bench/limits narrowing` shows
it on two paths of three links.

## What a kernel does

Three network namespaces, CUBIC, and the kernel's rate limiter, `tbf`, at 0.2 Mbit/s on the router between them. A
socket is filled with 200 to 350 KB, and given up after 0.8 s. Then a new connection sends 4 KiB. One run each; this
kernel has no `netem`, so there is no delay.

| the router queues | after `close`: bytes that still cross; the 4 KiB arrive after | after a reset (`SO_LINGER` 0) |
|---|---|---|
| 16 KiB | all 263,536; 14.8 s | 4,344; 0.8 s |
| 64 KiB | all 333,040; 13.3 s | 43,440; 2.8 s |
| 256 KiB | all 301,184; 9.9 s | 83,984; 3.8 s |

So the lab was right that a close frees nothing, and the product was wrong to close. It now resets a connection that it
gives up, and the model of TCP that the lab and the simulator use knows resets: the link stays busy for its own queue,
the same 64 KiB or round trip that datagrams get, and a reset that meets an outage is lost. `TCP_NOTSENT_LOWAT` was not
built. It would move the queue into the process, where it is as stale.

## The reset alone gained nothing

I had expected it to be the cure. The new connection was at once offered the same packets, each of which takes 5 s to
cross. Simulated, mesh layer alone, 0.2 Mbit/s, over delays of 2, 7 and 40 ms, idle and busy, two seeds:

| step | longest gap, s | share of capacity after 30 s |
|---|---|---|
| before | 9 to 67 | 23 to 79% |
| reset | 17 to 71 | 1 to 56% |
| a link that was cut off forgets its width and gets one packet; while the stream is starved the sender sends 4 KiB over it until it is timed | 9 to 75 | 11 to 89% |
| a queue that is 3 s old is reset too, though answers trickle in; no more is offered than the width explains | 8 to 13 | 42 to 79% |

With the endpoints on top, two more faults showed. Packets grew with the window, the window with the round trip, and
that with the packets, until the round trip was 4.5 s. A packet now takes 100 ms on a link at most. And the stream layer
halved its timeout with each batch that arrived, so it kept giving up the next one half way. Together that took the
worst share from 10% to 66%.

An ordinary outage looks the same as a link that has narrowed. So allowing only one packet after a reset cost the
workload `bursts` a p99 of 44 to 79 ms over seven seeds, against 40 to 46. It is four packets now, halved with each
further reset: 41 to 74 over eight seeds, against 40 to 91 before.

## The simulator was then content, and a real network still collapsed

The plain program on a chain of two relays, each node behind a `tbf` of 0.2 Mbit/s and 64 KiB, saved nothing in 75 s.

- **Frames shared TLS records.** Four small packets were opened together and answered together, so the link looked wide.
  A ping in the same record made the round trip look long. A packet now has records of its own, and after two long
  stalls in a row the old estimate of the width is replaced.
- **Dials filled the link.** A QUIC call and its answers are up to 10 KB, and ten were made each second. They now back
  off.
- **A connection that had taken 2.6 s to make was given up after 0.5 s.** Its first answer may now take twice as long as
  its dial.
- In the lab, one run in eight had scouts fill both paths for good, all with the same 4 KiB. No scout by itself now goes
  over a lane's link that is full and has 100 ms of work.

## Result

Longest gap in seconds, and share of both paths' capacity later on. Each cell spans link delays of 2, 7 and 40 ms, with
the links idle and busy when they narrow. The lab's runs lasted 60 s, so 56 means never. The machine was busy.

| Mbit/s | simulator, before | now | lab, before | now |
|---|---|---|---|---|
| 0.2 | 12 to 72; 0 to 75% | 8 to 20; 63 to 85% | 33 to 56; 0 to 8% | 5 to 19; 57 to 88% |
| 1 | 1.4 to 24; 85 to 90% | 1.2 to 13; 89 to 90% | 7 to 44; 5 to 66% | 1.9 to 9.4; 88 to 91% |
| 10 | 0.4 to 6.2; 69 to 90% | 0.4 to 4.5; 73 to 91% | 0.6 to 5.5; 85 to 93% | 0.4 to 2.1; 82 to 94% |

At 9db4595 the lab's six cases at 0.2 Mbit/s gave gaps of 7 to 28 s and shares of 59 to 90%, on a quiet machine; cf70999 beside it gave 7 to 31 s and 52 to 85%.
Those shares are of seconds 20 to 60, which begin before the stated warm-up of 30 s is over. I had first run the six for only 30 s: the gaps were 5 to 26 s, and seconds 10 to 30 gave
0, 5, 11, 39, 63 and 79%. So the long warm-up is needed. One case is `bench/audit --seed 17001 'bench/limits narrowing --seconds 60 --delay-ms 40 --mbit-s 0.2 --idle'`.

On the kernel's chain at 0.2 Mbit/s the gaps were 73 and 64 s before, and are 12, 18 and 28 s; with `--links quic`, 24
and 25 s. At 1 Mbit/s it went from 10.6 to 2.9 s. There a node's one queue takes its reports too, and the share from
second 25 on was 36 to 43%, and 54%.

**What is left of the gap** is 2.6 s of queue on each hop in turn, and the first batch, which takes 3 to 8 s. The stream
may also give that batch up once or twice, since it does not know that the mesh layer is still working on it. Telling it
was not built.

**The old test then failed for the opposite reason,** 7 times in 12. That is the test from
[the last fix](link-width.md#paths-below-1-mbits). It waits for `scree status` to report `trickle`, which needed 3 s
with nothing saved, and now a message was saved every 2 s. The test was right that a backlog of minutes is critical, and
the finding had flickered. It now also holds when what the mesh has been handed will take over a minute. The test is
unchanged, and passed 24 times in 24.
