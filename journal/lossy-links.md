# Lossy links with no setting

**In short.** TCP slows to a fraction of the stream on a link that loses even one packet in a thousand. Now a link
starts on TCP, which is cheaper, and moves to QUIC by itself when it [loses packets steadily](#stray-loss). Parity below
QUIC mends most losses without a resend. To the routing, a move is only a redial. The full rate then holds at 1% loss,
for more CPU.

**Since then.** Links [start on QUIC](quic-first.md), with other parity and another window. Before that, the rule for moving was changed once more: [each loss is weighed by its path](weight-of-a-loss.md). That
entry also found reordering, and not overflowing queues, behind the stray losses of busy machines.

**Problem.** Over TCP with CUBIC a chain that loses 0.1% of its packets carries 6,000 to 7,000 messages a second of
40,000, and the main workload, `corvane`, about 19,000. [QUIC](tcp-or-quic.md) cured that, but only by a flag, at a
quarter more CPU, and outside the lab.

All figures are single runs. Those of real processes come from 14 virtual cores of a machine whose load average was 60
to 200, where even clean `corvane` ranged from a p99 of 60 ms to 2 s. So they show little about waits on 600 relays.

## Options not built

- **QUIC everywhere.** On clean `corvane` it took 10.1 cores, where TCP took 7.8 to 8.9.
- **Many TCP connections a link.** By Mathis' formula for TCP's rate under loss, 1% loss needs 16 of them at a round
  trip of 7 ms, and ten times that at 70.
- **A reliable protocol of our own below TLS.** It might be the cheapest, but QUIC's recovery was there and had been
  tested.

## What a node goes by

A node needs a sign that a link is lossy. Retransmissions would also count every outage of a flapping link. Segments
that arrive ahead of a missing one (`tcpi_rcv_ooopack`) do not. They are seen by the reader, which then calls the writer
over QUIC. Once on QUIC, it still sees the loss, as datagrams that the parity has to make up for.

I first required two lossy links before a node moved all its others. One seemed better, and was
[undone later](#stray-loss). Simulated `corvane`, p99 in ms, two seeds:

| loss on all links | two links | one link | two, and a link waits 1.25 round trips longer for an answer |
|---|---|---|---|
| 0.01% | 71, 66 | 51, 51 | 72, 64 |
| 0.1% | 74, 49 | 52, 51 | 56, 54 |
| 1% | 57, 52 | 53, 53 | 83, 66 |

So a node with one lossy link paid for QUIC on all. A neighbour's call moves that link alone, or one bad link would
convert the mesh. I had expected late answers to be taken for dead links. With parity they are rare, and more patience
was no help.

The model of TCP that the lab and the simulator use had applied Mathis' limit from a connection's first byte, before any
loss could have told a real one, and so held back the very traffic that reveals loss. It now has slow start until the
first loss. That is harsher for two or three round trips and kinder after. At 0.01% the p99 of 113 ms became 66 to 71
(on other seeds), which is a gain of the model and not of the product. Its rate after the first loss is as it was.

## Stray loss

Moving at the first loss was wrong, and neither the simulator nor the lab could show it, since their clean links lose
nothing at all. On 60 real machines with 12,000 relays and no loss set (at a commit that was later rebased as
`026f1ed`), the machines' own queues overflowed now and then: 1,352 retransmissions in 12.7 million segments. One early
segment moved all of a node's links, and one gap in a group of QUIC's then did the same to each neighbour. The CPU
doubled, and the rate was 24,457 a second against 38,215 with TCP alone.

Now each link has a credit of losses. A burst of losses costs one, and it takes both 3,000
segments and a second of time to earn one back. The time is there because 0.01% is not always stray: lost one by one on
a link at full rate, it is three losses a second, at which TCP carries about half of the stream. A link moves when its
credit runs out, and two such links move all of the node's links.

Simulated `corvane`, 12 s, p99 in ms, at the full rate. The trials used a simpler count, of losses less one for each
3,000 segments.

| a link moves at | all of a node's move at | 0.01% | 0.1% | 1% |
|---|---|---|---|---|
| the first loss, as before | one link | 44 | 45 | 42 |
| the second | two links | 71 | 73 | 79 |
| the second | never | cut off | cut off | 131 |
| the third | two links | cut off | cut off | 88 |
| the third | never | cut off | cut off | cut off |
| the fourth | two links | cut off | cut off | 96 |
| **the credit**, on up to three seeds | two links | 81 | 71, 81, 80 | 79, 52 |

"Cut off" means that the simulator had not ended after 100 s on a busy machine. I did not find out what those would have
given.

**So the cure costs a mesh that is lossy everywhere some 30 ms of p99**, since each new link stays on TCP until its
second loss. `bench/unlike lossy` gave 39,970 a second on two seeds, with a p99 of 92 and 96 ms. The lab's chain held
the full rate, with a p99 of 131 ms at 0.1% and 61 ms at 1% on a busy machine. Two corrupt neighbours can still move all
of a node's links.

**On real machines the new rule was not enough.** Three busy ones (`6474cd4`) resent about 0.1% of their segments, and
links moved, and `corvane` saved 17,940 a second against 40,156 on TCP ([journal](many-machines.md)). Each loss is now
[weighed by its path](weight-of-a-loss.md).

Real processes with the new rule (`c3e91a7`), under the independent audit: 30 s at 40,000 a second, on all 32 cores of a
shared machine. These are all the runs. Each held the rate, and none had a violation or a refusal.

| workload | loss | seed 1, load average 40 to 52: p50 / p99; cores | seed 2, load average 57 to 121 |
|---|---|---|---|
| `corvane` | 0.1% | 49 / 117; 12.2 | 53 / 306; 11.8 |
| `corvane` | 1% | 72 / 341; 12.0 | 1,133 / 1,905; 8.2 |
| `calm` | 1% | 195 / 1,277; 6.2 | 173 / 438; 7.5 |
| `calm` | none | | 61 / 116; 2.7 |

The machine never became quiet. The first run is the only one with short waits at this rate. `calm` at 1% is far from
the simulator's 31 / 36 on both seeds, and I have not shown that the load is why.

The figures in the next four sections are from before the credit.

## Congestion control

quinn's BBR (`c53096a`) gave 22,000 a second on a chain at 0.1% in the lab, and 19,600 and 26,800 on `corvane`. A link
here can go from an odd packet to the whole stream at once, and that BBR does two things which suit this badly: it
probes the round trip for 200 ms the first time that the window is full, and it sizes the window by past use. I replaced
it with [a window](../crates/net/src/quic/window.rs) that stays three times ahead of use, and shrinks only on loss with
a queue, or on heavy loss. **That comparison is weak.** The next runs were poor as well, and I found that the machine
had been starving both. On a chain of 50 ms links at 1%, p50 fell from 3,204 to 236 ms, and with one link of 50 Mbit/s
the rate rose from 3,650 to 4,120. Fairness to other flows was not measured.

A stray loss at first cut the window to 0.7 of what was in use. A busy machine looks like a queue, so that took all the
headroom. With the cut made from the window itself, and faster regrowth, real 5% loss went from p99 850 to 271 ms.

## Parity, and large packets

A lost datagram holds up its link for a round trip, and at 1% and full rate some datagram is always missing. Datagrams
therefore go in groups, each followed by the two check blocks of RAID 6, which take some 60 lines and no tables. Real
p99 on the chain at 1% had been 59 to 65 ms, and is 35.

At first each datagram was a QUIC packet (`ffaf5f5`). quinn was then 15% of the relays' time and 13% of each endpoint's
busiest thread. Now a QUIC packet has up to 16,800 bytes and is cut into one group (`5c095c2`): 9% of the relays' and 4
to 5% of the endpoints'. Control bytes fell from 8% to 5%. The price is that a group which cannot be mended is lost
whole, one in 23 at 5%.

A bug that only the large mesh showed: one pass of the event loop read eight batches from the one UDP socket, while at
the sender each pass brings hundreds of short answers. After that fix, and other work on the sender, `corvane` at 1%
went from 13,400 a second to the full rate.

## Real loss, the lab and the simulator

The chain of [tcp-or-quic.md](tcp-or-quic.md), 40,000 a second, a round trip of 20 ms, default settings. "Real" is the
plain program in network namespaces, joined through TUN devices by a forwarder that drops packets. Cells give p50 / p99
in ms at the full rate.

| loss | real | lab | simulator |
|---|---|---|---|
| none | 27 / 30, and no link moved | 26 / 29 | |
| 0.1% | 28 / 32 | 26 / 29 | 21 / 22 |
| 1% | 28 / 35 | 27 / 34 | 21 / 37 |
| 5% | 57 / 271, at 39,300 a second | 43 / 201 | 63 / 168, at 39,300 a second |
| 1%, one link of 50 Mbit/s | 4,580 and 4,640 a second | 3,930 a second | 4,900 a second |
| 0.1%, `--links tcp` | 6,150 a second | | |
| 1%, UDP blocked, 1,000 a second | 337 / 730, on TCP | | |

The simulator has no disks or CPU, which is the 5 to 6 ms. It leaves out QUIC's window, so it is too kind to a new long
link: with 50 ms links an early version had a p99 of 315 ms there and 1,867 in the lab, whose run began with a backlog.

## 600 relays

| workload | loss | simulator: p50 / p99 | independent audit: a second; p50 / p99; cores |
|---|---|---|---|
| `corvane` | none, `--links tcp` | | 39,960; 53 / 108; 8.3 |
| | none | 37 / 43 | 39,940; 54 / 160; 8.4. Others: 51 / 152, 101 / 551 |
| | 0.1% | 37 / 50 | 39,540; 303 / 775; 10.1. Others: 274 / 551, 306 / 597, 1,514 / 2,105 |
| | 1% | 37 / 47 | 40,410; 580 / 1,239; 9.8. Others: 243 / 470, 306 / 687 |
| `calm` | 0.1% | 27 / 28 | 40,030; 39 / 49; 8.1 |
| | 1% | 29 / 32 | 39,940; 124 / 798; 8.7. Others: 108 / 373, and 44 / 806 at 37,100 a second |

**The rate holds, but I did not see short waits at that rate with real processes on lossy `corvane`.** The mesh got
about ten cores, the sender's thread was always runnable, and quinn and the parity were under a tenth of its work. At
20,000 a second and 1% the waits were 50 / 153 against 45 / 107 when clean. So I put it down to CPU, and have not proved
that.

At 1% with flapping, the simulator held the full rate against all 18 kinds of attack, with p99 from 41 to 90 ms. The
audit found no violation in the 12 that it played, at 10,000 a second: p99 was 52 to 108 ms, except under `flood`, where
it was 3.9 s against 168 ms on clean links.

## Why real waits were longer than simulated ones

It was the cores. These runs had 14 of a shared machine, and their idle share was read in the middle of each (`6a78992`,
the lab's checker, 12 s after warm-up). Figures of one seed share a row.

| workload | a second | loss | simulated p99, ms | real p99 at that idle share | cores |
|---|---|---|---|---|---|
| `calm` | 40,000 | none | | 34 at 51% | 4.6 |
| | | 1% | | 53 at 23% | 9.7 |
| | | 1%, another seed | 38 | 55 at 25%. Where I did not look at the share: 126, 148, 230, 620 | 8.3 to 9.5 |
| `corvane` | 40,000 | none | | 57 at 27%. On 8 cores, 811 | 9.4 |
| | | 0.1% | 50 | 214 at 12% | 11.3 |
| | | 1% | 56 | 665 at 13%. On 8 cores it saved only 27,500 a second | 11.4 |
| | 15,000 | none | | 55 at 27% | 7.9 |
| | | 0.1% | 52 | 170 at 20% | 9.6 |
| | | 1% | 53 | 57 at 23%, 64 at 22%, 115 at 19% | 10.0 to 10.6 |
| | | 1%, another seed | 48 | 810 at 10% | 9.2 |

With over a fifth of the cores idle, real waits are the simulated ones plus the disks. Below that they grow fast, and a
clean mesh does the same when it is squeezed. Loss brings that point nearer, and that part is ours:

- **Copies.** A route that moves onto a link which is still on TCP has about five packets a second held up until they
  count as lost. So lossy `calm` sends two or three copies, and costs twice the CPU. The simulator does the same, but
  has no CPU to run out of.
- **QUIC** adds a fifth to `corvane`. The profile is flat: copying is 6%, and no function of quinn or of the parity
  reaches 1%.

I expected QUIC's acknowledgements to be much of it, since the cost hardly falls with the rate. Acknowledging every
eighth packet took 184 and 181 s of CPU against 180 and 184, and every packet 192. Neither was kept, so **the cost is
explained and not cured.**

## What is left

- `calm` keeps two or three copies long after its links have moved, since the first stalls looked like an attack.
- All neighbours together can make a relay hold as much for QUIC as its buffer, 6 MiB; then the greediest is cut off.
  Mostly those are the buffer's own bytes. Honest relays still peaked at 17 to 22 MiB in the backlogged runs, and at 12
  to 18 in the others.
- Losses that come in bursts defeat the parity, and were not measured.
