# G8: honest relays behind lines of 1 to 2 Mbit/s carry a tenth of them (open)

**Found by** a tester of spreading. It is [QUIC on a full line](g8-quic-overruns-a-line.md) with no attacker and default settings, and 96a3072 has it too.

## How it showed

Four honest relays in a row, each behind a real kernel's queue of 50 ms each way. From 40 s on, the stream had 11 to 13% of a line of 2 Mbit/s, and 6 to 12% of one of 1 Mbit/s.
No run recovered, in up to 280 s. Nothing wrong was output.

**The way round is `--links tcp`** on such nodes and their neighbours, which gave 59 to 62% at 2 Mbit/s. So did a queue of 300 ms.

## Cause

TCP finds a narrow line's rate by losing a segment or two in a hundred, so the links move to QUIC. A trace of the window there showed:

1. It never falls under 35 KB, and the queue holds 15. Batches of up to 22 KB lose their tails, and with them their whole groups. The sender lost half of its bytes.
2. Such a window is too small for its queue to count as one, so the losses bring up to eight extra checks, which add to them.
3. The stalls end a connection every few seconds, and the next begins with 256 KB and the largest packets.

## Tried, and not kept

Real processes on crowded cores, one run each of 70 to 240 s. Each attempt mends some of these lines and makes another case worse.

**A: a loss over TCP does not count while the kernel shows a queue of 30 ms and a quarter of the round trip.**

| | before, % | with A |
|---|---|---|
| lines of 2 and 1 Mbit/s | 11, 12 | 61, 61 |
| 2 Mbit/s, and 20 ms a link | 10 | 48 |
| 2 Mbit/s with a queue of 20 ms | | 7 |
| the lab, 100 ms: 1 Mbit/s at 10% loss; 10 at 10%; 10 at 20%; 100 at 5% | 40; 44; 45; 49 | 47; 46; 42; 53 |
| real TCP at 4 Mbit/s and 5% loss, round trips of 30 and 100 ms | 35, 33 | 36, 32 |
| **the one of 30 ms, with up to 40 and 80 ms of jitter each way** | 34, 25 | **12, 11** |

To the kernel jitter is a queue, so a lossy link that has it stays on TCP. Neither the share that is lost nor the rate tells such a link from a full line.

**B: a window that falls to 4 KB** when heavy loss comes with a delay, rises slowly from there, is sent in two halves, and is handed to the link's next connection with small packets. In two variants:

| | before, % | with B |
|---|---|---|
| 2 Mbit/s | 11 | 39, 40 |
| 2 Mbit/s, and 20 ms a link | 10 | **23, 29** |
| 1 Mbit/s | 12 | **24, 20** |
| 2 Mbit/s, held to QUIC | 9 | 36, 41 |
| 4 Mbit/s, held to QUIC | 26 | **10** |

Extra checks still came, all eight at 1 and 4 Mbit/s. A lossy link needs them at the same window and delay.

**Not tried:** to keep a link on TCP once QUIC, with all its checks, has lost over a quarter on it. In the lab's lossy links it loses 3 to 4%, so that would tell the two apart, at the price of one collapse for each link.

## Test

`a_lone_link_on_a_line_of_1_mbit_s_is_not_overrun` in `net/src/quic/window.rs` is expected to fail. It shows the first two causes against a model of the queue, and not the move or the stream's share.
