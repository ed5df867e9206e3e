# Scree beside Spines

[Spines](https://github.com/spines-org/spines) is an overlay network with an intrusion-tolerant mode, whose Reliable
Messaging is the nearest thing to Scree's promise. It takes at most 50 nodes, so this is a small mesh. Scree was measured with its earlier router.

- **At a low rate Spines is faster, and droppers do not touch it.** It floods, so a message takes the honest path without
  anyone having to find it: p99 was 12 ms, calm or not. Scree took 15 ms when calm, and when the droppers struck it
  paused for 0.1 to 0.3 s over CUBIC in all runs but one, and up to 0.6 s over BBR.
- **Scree carries far more.** It delivered all 40,000 messages a second on under two cores, droppers or not. Flooding Spines
  reached 3,600 to 4,900 here, and 5,800 when tuned. At 1,000 a second it put five times Scree's bytes on a calm mesh.
- Spines on three disjoint paths is cheaper than flooding, and stops when each path has a dropper. It promises no more.

The two do different work. Scree writes each message to a log at both ends, and keeps it across a crash.

## Settings

| | |
|---|---|
| mesh | sender, three layers of three relays, receiver; neighbouring layers fully linked: 11 nodes, 24 links |
| links | 2.5 ms each way, so 10 ms from end to end; MTU 1,500; no loss; a network namespace for each node |
| machine | an otherwise idle virtual one with 8 cores (AMD EPYC, Linux 7.3) for the whole mesh |
| load | 1,000-byte messages, open loop, 3 s of warm-up and 20 s measured |
| order | at each rate the four contenders took turns on one machine, three times. The tuned runs came later, on another |
| droppers | two relays of each layer, drawn anew for each round and the same for all contenders, from 1 s into the measurement. They acknowledge data and forward none |
| Spines | 5.7 (`5aa6a18`), `-O2`, OpenSSL 3; Reliable Messaging over Intrusion Tolerant Links; droppers ran a copy changed to discard data as it is sent |
| its config | the example's, with `IT_IntrusionToleranceMode`, `IT_LinkCrypto`, `IT_LinkEncrypt`, `Rel_Crypto` and `Prio_Crypto` on and `Remote_Connections` off; 1,024-bit RSA |
| tuned | also `Rel_E2EAckTimeout = 10000` and `IT_TCPFairness = No` |
| Scree | `48f5f93`, default settings, TCP links under each of the kernel's two controllers; logs on tmpfs; droppers are `blackhole` |

Waits here are one way for both: from when a message was due until a client at the far end had it. Cells give the three
runs in order, and ∞ means not delivered 2 s after the load ended. No run delivered anything out of order. Cores and bytes
are medians for the whole mesh. MiB is the largest relay's peak resident memory.

Flooding Spines at 4,000 a second and above was short of cores: on the calm mesh 7 to 15% of packets left the emulated links
over 1 ms late. With a machine for each node it should do better than it does here. Its compiled-in limits were left alone;
one of them, 250 Mbit/s a link, is below the top load.

## Calm

| offered | system | output a second | p50 ms | p99 ms | longest ms | cores | wire MB/s | MiB |
|---|---|---|---|---|---|---|---|---|
| 1,000 | Spines, flooding | 1,000 / 1,000 / 1,000 | 11.4 / 11.6 / 11.5 | 12.3 / 12.6 / 12.3 | 15 / 14 / 14 | 2.8 | 50 | 141 |
|  | Spines, 3 paths | 1,000 / 1,000 / 1,000 | 11.7 / 11.4 / 11.4 | 12.5 / 12.1 / 12.0 | 16 / 14 / 14 | 2.1 | 19 | 140 |
|  | Scree, CUBIC | 999 / 1,000 / 1,000 | 13.5 / 13.3 / 13.4 | 14.9 / 14.7 / 14.9 | 17 / 15 / 16 | 1.0 | 10 | 8 |
|  | Scree, BBR | 1,000 / 1,000 / 1,000 | 13.4 / 13.4 / 13.4 | 16.0 / 15.1 / 15.1 | 30 / 19 / 20 | 0.9 | 10 | 8 |
| 4,000 | Spines, flooding | 4,009 / 3,319 / 3,999 | 58.2 / 2,812 / 15.7 | 133 / ∞ / 31.0 | 142 / ∞ / 38 | 4.9 | 162 | 229 |
|  | Spines, 3 paths | 3,999 / 4,000 / 4,000 | 12.0 / 12.0 / 12.3 | 13.6 / 13.4 / 14.3 | 20 / 16 / 19 | 4.0 | 72 | 151 |
|  | Scree, CUBIC | 4,000 / 4,000 / 4,000 | 13.3 / 13.3 / 13.3 | 14.9 / 14.9 / 14.9 | 18 / 17 / 20 | 1.0 | 25 | 8 |
|  | Scree, BBR | 3,999 / 3,999 / 4,000 | 13.2 / 13.3 / 13.2 | 14.8 / 15.0 / 14.9 | 48 / 49 / 49 | 1.0 | 25 | 8 |
| 40,000 | Spines, flooding | 3,901 / 4,510 / 3,562 | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | 5.0 | 149 | 227 |
|  | Spines, 3 paths | 5,909 / 5,581 / 5,572 | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | 4.3 | 100 | 160 |
|  | Scree, CUBIC | 39,997 / 39,998 / 40,002 | 13.9 / 14.2 / 14.1 | 16.6 / 16.8 / 16.7 | 20 / 22 / 22 | 1.9 | 206 | 11 |
|  | Scree, BBR | 39,996 / 39,999 / 40,003 | 14.0 / 14.6 / 14.5 | 16.7 / 20.2 / 18.0 | 32 / 64 / 31 | 2.0 | 207 | 10 |
|  | tuned Spines, flooding | 5,768 / 5,676 / 5,519 | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | 5.4 | 266 | 237 |
|  | tuned Spines, 3 paths | 9,065 / 8,720 / 8,791 | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | 4.6 | 161 | 149 |

## Six of nine relays drop everything

| offered | system | output a second | p50 ms | p99 ms | longest ms | cores | wire MB/s | MiB |
|---|---|---|---|---|---|---|---|---|
| 1,000 | Spines, flooding | 1,000 / 1,000 / 999 | 11.3 / 11.3 / 11.3 | 12.3 / 12.1 / 12.3 | 14 / 14 / 15 | 1.8 | 23 | 141 |
|  | Spines, 3 paths | 50 / 50 / 50 | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | 0.4 | 1 | 156 |
|  | Scree, CUBIC | 1,000 / 1,000 / 1,000 | 12.8 / 12.8 / 13.1 | 14.8 / 21.7 / 23.8 | 104 / 146 / 170 | 0.7 | 9 | 8 |
|  | Scree, BBR | 1,000 / 999 / 1,000 | 13.1 / 13.1 / 12.8 | 55.5 / 51.3 / 48.0 | 131 / 124 / 138 | 0.7 | 9 | 8 |
| 4,000 | Spines, flooding | 4,009 / 3,999 / 4,000 | 12.0 / 12.1 / 11.9 | 53.8 / 39.4 / 14.4 | 77 / 45 / 19 | 3.6 | 82 | 212 |
|  | Spines, 3 paths | 201 / 201 / 201 | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | 0.5 | 4 | 157 |
|  | Scree, CUBIC | 4,000 / 3,999 / 4,000 | 13.1 / 13.1 / 13.1 | 15.0 / 178 / 29.4 | 158 / 310 / 161 | 0.8 | 24 | 8 |
|  | Scree, BBR | 3,941 / 3,999 / 4,000 | 13.3 / 13.2 / 13.2 | 304 / 302 / 305 | 328 / 326 / 331 | 0.7 | 24 | 8 |
| 40,000 | Spines, flooding | 4,885 / 4,818 / 4,608 | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | 4.0 | 96 | 216 |
|  | Spines, 3 paths | 303 / 283 / 331 | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | 0.6 | 6 | 160 |
|  | Scree, CUBIC | 39,999 / 40,001 / 40,005 | 14.1 / 14.1 / 14.2 | 17.3 / 24.0 / 16.5 | 110 / 197 / 19 | 1.8 | 199 | 10 |
|  | Scree, BBR | 39,997 / 39,998 / 40,002 | 14.4 / 13.9 / 14.1 | 504 / 348 / 371 | 597 / 377 / 448 | 1.8 | 201 | 12 |

## Scree's wait until saved, in the same runs

This adds the receipt's way back. [The journal](tcp-or-quic.md) explains why the kernel's BBR hurts once a single
path is left.

| offered | links | calm, p99 ms | droppers, p99 ms |
|---|---|---|---|
| 1,000 | TCP CUBIC | 26 / 25 / 25 | 25 / 32 / 34 |
| 1,000 | TCP BBR | 27 / 26 / 26 | 66 / 62 / 58 |
| 4,000 | TCP CUBIC | 25 / 26 / 26 | 26 / 188 / 40 |
| 4,000 | TCP BBR | 26 / 26 / 26 | 314 / 312 / 316 |
| 40,000 | TCP CUBIC | 28 / 28 / 28 | 28 / 36 / 27 |
| 40,000 | TCP BBR | 28 / 33 / 29 | 518 / 359 / 386 |
