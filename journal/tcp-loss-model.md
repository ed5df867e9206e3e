# What a lost packet costs in the model

**In short.** The model of TCP charged every lost small write a timeout of 200 ms, and every lost tail of a large write
two round trips. Linux does neither. It repairs both a round trip after the next write, and takes a timeout for both if
there is none. So the model was up to 80 times too harsh on busy connections, and up to 38 times too kind on idle ones. Now later
writes reveal a loss. Figures on lossy links before and after do not compare, in the lab or the simulator.

**Problem.** Relays write a small frame back along a connection every 1 to 40 ms. In the model one loss in a hundred of
those stalled the connection for most of the time. We doubted that a kernel with SACK and RACK (RFC 8985) would.

## The measurement

Two virtual machines of one core, Linux 7.3 at 250 ticks a second, CUBIC, `TCP_NODELAY`, MTU 1,500. The kernel had no
netem, so the tunnel between them added the delay and lost 1% each way. 221 connections carried writes of 4, 16 or 60 KB one way and
300 bytes the other, at the same fixed spacing. Both ends captured their segments. A *stall* is how much later than usual
a segment arrived whose first copy never did. There was one run of 30 s for each round trip. The round trips are as measured.

Stalls in ms. The real ones are the median and the 90th percentile, of 47 to 469 losses in each row.

| lost | round trip | spacing | real | before | after |
|---|---|---|---|---|---|
| a small write | 1.7 | 1 | 2.4 / 3.6 | 202 | 5.6 |
| | | 5 | 6.5 / 7.9 | 202 | 8.2 |
| | | 40 | 41 / 43 | 202 | 42 |
| | | 500 | 207 / 224 | 202 | 208 |
| | 9.1 | 1 | 11 / 14 | 209 | 15 |
| | | 5 | 14 / 16 | 209 | 17 |
| | | 40 | 49 / 51 | 209 | 51 |
| | | 500 | 215 / 221 | 209 | 217 |
| | 61 | 1 | 70 / 87 | 261 | 80 |
| | | 5 | 76 / 83 | 261 | 82 |
| | | 40 | 101 / 102 | 261 | 116 |
| | | 500 | 280 / 295 | 261 | 282 |
| the tail of 4 KB | 1.7 | 1 | 2.4 / 3.8 | 5.5 | 3.3 |
| | | 5 | 6.5 / 7.6 | 5.5 | 7.2 |
| | | 40 | 42 / 43 | **5.5** | 42 |
| | | 500 | 208 / 209 | **5.5** | 210 |
| | 9.1 | 5 | 14 / 16 | 20 | 16 |
| | | 40 | 49 / 51 | **20** | 51 |
| | | 500 | 223 / 225 | **20** | 227 |
| | 61 | 40 | 101 / 102 | 124 | 116 |
| | | 500 | 342 / 354 | **124** | 343 |
| an earlier segment of 4 KB | 1.7 | 500 | 7.7 / 9.9 | **2.2** | 8.2 |
| | 9.1 | 500 | 17 / 20 | **11** | 17 |
| | 61 | 500 | 83 / 84 | 76 | 82 |
| an earlier segment of 60 KB | 1.7 | 40 | 2.0 / 4.2 | 2.2 | 2.2 |
| | 9.1 | 40 | 9.9 / 16 | 11 | 11 |

The 57 lost tails of 16 KB on idle connections had medians of 206, 223 and 330 ms. A run of 50 s with 0.1% loss at 9 ms gave the same
stalls for small writes: 11, 14, 49 and 214 ms. I had expected the tail loss probe to save a lost tail. It does not: once the rest is acknowledged,
one segment is out, and the probe then allows 200 ms for a delayed acknowledgement.

**The reader sees a loss only if something follows it.** Its count of early segments (`tcpi_rcv_ooopack`) rose for 98.6% of the small
writes that were lost at spacings up to 40 ms, and for 2 of 294 at 500 ms. The model had that right. But it missed a lost tail with the next write
40 ms behind, which the kernel showed in 300 cases of 306. So links that carry such traffic now move to QUIC a little sooner.

## The model now

A loss is repaired 1.25 round trips after the next write that gets a packet through. While fewer than three packets have passed it, the wait
is at least 6 ms, for the reordering timer. With nothing behind it the wait is 206 ms, and a round trip more for a tail. A loss is drawn when its
write sets out, at the full cost, and each of the next three writes can take some off. Assuming that something always follows
would have been shorter, but kinder on the idle connections that carry handshakes.

**QUIC had both mistakes.** This rests on RFC 9002 and on quinn 0.11's source, and was not measured. quinn acknowledges at once after a gap, so any later
packet reveals a loss within 9/8 of a round trip. Its probe carries no lost stream data, so the repair comes a round trip *after* the probe's
timeout. The model had charged a small packet just the timeout, whatever followed, and a large one 9/8 of a round trip, even if nothing did. It now follows
the same rule as TCP's, with its own timers.

## What is still wrong

The mean delay that 1% loss adds to a write, in ms, counts the window too:

| write | round trip | spacing | real | before | after |
|---|---|---|---|---|---|
| 300 bytes | 1.7 | 1 | 0.04 | 118 | 2.1 |
| 300 bytes | 9.1 | 1 | 1.0 | 124 | 3.3 |
| 300 bytes | 9.1 | 5 | 0.5 | 43 | 0.9 |
| 300 bytes | 9.1 | 40 | 0.7 | 6.9 | 0.7 |
| 300 bytes | 61 | 1 | 213 | 175 | **27** |
| 300 bytes | 61 | 5 | 10 | 64 | **7.9** |
| 4 KB | 9.1 | 500 | 2.5 | 0.5 | 2.7 |
| 4 KB | 61 | 40 | 14 | 5.2 | **5.2** |
| 16 KB | 61 | 500 | 69 | 9.4 | **12** |
| 60 KB | 9.1 | 40 | 54 | 7.2 | **7.8** |

- **Kinder: the window.** The model has Mathis' mean rate between writes. A real window swings, counts packets, and splits a write that is larger than it. A
  connection that uses much of that rate therefore queues for longer than the model says. For small writes the false timeouts had hidden this.
- **Harsher: a retransmission that is lost too** always takes a timeout. On busy connections the kernel needed one only in some of those cases.
  That is most of the excess in the first three rows, and it matters little at 0.1%.
- **Harsher: a full line** still charges a small write that it drops a timeout. That was not measured.
