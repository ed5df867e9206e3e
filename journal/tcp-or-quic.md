# TCP or QUIC under packet loss

**In short.** A link is one ordered connection, so a lost packet holds up everything behind it. The lab models loss by a
formula and cannot say how a real transport behaves. So I built links over QUIC (quinn-proto, the same pinned keys, one
stream each way) and ran the plain binaries over both, with packets really dropped.

I expected to remove QUIC afterwards. **With BBR it won clearly, and both stay.** On a chain at 40,000 messages a second
with 0.1% loss, p99 was 41 ms over QUIC and about a second over the better TCP. The price is 20 to 25% more CPU on clean
links. All four contenders are in commit `48f5f93`. QUIC with CUBIC lost, and `84cb8dd` removed it.

**Since then.** TCP remained the default at first, since the lab could only harm a byte stream. Links now move to QUIC
by themselves, and quinn's BBR has made way for parity and a window of our own: see [lossy-links.md](lossy-links.md).

## Why it won

It is the congestion controller more than the protocol. CUBIC slows down at each loss, and BBR goes by the rate that it
measures. quinn is the QUIC library.

- **CUBIC** takes each loss for congestion. A chain carries 7,000 messages a second at 0.1%, and 1,200 to 2,700 at 1%,
  over either protocol. Parallel paths add up, and no more.
- **The kernel's BBR** keeps the rate and ruins the tail, even with no loss: p99 was 390 ms on a clean chain. I
  suspected the 200 ms floor of TCP's retransmission timer. But those runs had no timeouts, and a floor of 5 ms was no
  help in a trial (p99 377 against 364 ms when clean, 1,410 against 982 ms at 1%). `ss` showed the cause: the window
  falls to four packets for 200 ms, which is how BBR measures the round trip anew, as often as every 10 s on each link.
  Parallel paths hide much of it. I did not take apart what loss adds to that.
- **quinn's BBR** puts that measurement off while the application leaves the window unfilled, as a stream of commands
  does.

So on clean links TCP is as good as QUIC, provided that the system's default is CUBIC.

## How it was measured

Each node had its own network namespace. A small program outside this repository joined them through TUN devices with an
MTU of 1,500 bytes, delayed every packet by 2.5 ms and dropped packets at random in both directions. The chain has three
relays and a round trip of 20 ms; the three paths have two relays each, and 15 ms. Logs were on tmpfs, to keep the disk
out of it. The load was `cargo run --release -p scree-api --example load`: 1,000-byte messages, open loop, 3 s of
warm-up and 20 s measured.

The machines were otherwise idle virtual ones with 8 cores (AMD EPYC, Linux 7.3). The contenders at one rate and loss
took turns on one machine, three times. Machines differ in speed, so compare CPU only within such a group.

Cells give the three runs in order. Waits run from due to saved; ∞ means still unsaved 2 s after the load ended. "Cores"
is the median for all nodes together. It misses the kernel's work on arriving packets, which "all cores" includes, along
with the emulation and the load. MiB is the largest relay's peak resident memory, without the kernel's socket buffers.

### Chain, 1,000 a second

| loss | links | saved a second | p50 ms | p99 ms | cores | all cores | MiB |
|---|---|---|---|---|---|---|---|
| 0% | TCP CUBIC | 1,000 / 1,000 / 1,000 | 24 / 24 / 24 | 25 / 26 / 26 | 0.77 | 0.90 | 8 |
|  | TCP BBR | 1,000 / 1,000 / 1,000 | 24 / 24 / 24 | 63 / 61 / 61 | 0.81 | 0.95 | 8 |
|  | QUIC CUBIC | 1,000 / 1,000 / 1,000 | 24 / 24 / 24 | 26 / 26 / 26 | 1.01 | 1.15 | 8 |
|  | QUIC BBR | 1,000 / 1,000 / 1,000 | 24 / 24 / 24 | 26 / 26 / 26 | 0.98 | 1.13 | 8 |
| 0.1% | TCP CUBIC | 1,000 / 1,000 / 1,000 | 23 / 23 / 23 | 31 / 31 / 31 | 0.58 | 0.72 | 8 |
|  | TCP BBR | 1,000 / 1,000 / 998 | 24 / 23 / 23 | 66 / 68 / 71 | 0.58 | 0.73 | 8 |
|  | QUIC CUBIC | 1,000 / 1,000 / 1,000 | 23 / 23 / 23 | 30 / 30 / 30 | 0.65 | 0.81 | 8 |
|  | QUIC BBR | 1,000 / 1,000 / 1,000 | 23 / 23 / 23 | 30 / 30 / 30 | 0.66 | 0.80 | 8 |
| 1% | TCP CUBIC | 1,010 / 962 / 1,027 | 91 / 74 / 61 | 760 / 839 / 703 | 0.37 | 0.46 | 8 |
|  | TCP BBR | 999 / 1,000 / 1,000 | 34 / 35 / 36 | 616 / 671 / 697 | 0.49 | 0.62 | 8 |
|  | QUIC CUBIC | 1,000 / 998 / 1,000 | 29 / 28 / 29 | 119 / 85 / 148 | 0.61 | 0.72 | 9 |
|  | QUIC BBR | 1,000 / 1,000 / 1,000 | 25 / 25 / 25 | 39 / 37 / 38 | 0.66 | 0.79 | 8 |

### Chain, 10,000 a second

| loss | links | saved a second | p50 ms | p99 ms | cores | all cores | MiB |
|---|---|---|---|---|---|---|---|
| 0% | TCP CUBIC | 9,999 / 10,000 / 10,000 | 24 / 24 / 24 | 25 / 25 / 25 | 0.96 | 1.23 | 8 |
|  | TCP BBR | 9,923 / 10,000 / 10,000 | 24 / 24 / 24 | 397 / 384 / 394 | 0.94 | 1.26 | 10 |
|  | QUIC CUBIC | 10,000 / 10,000 / 10,000 | 24 / 24 / 24 | 25 / 25 / 25 | 1.12 | 1.40 | 8 |
|  | QUIC BBR | 10,000 / 10,000 / 9,999 | 24 / 24 / 24 | 25 / 25 / 25 | 1.15 | 1.42 | 8 |
| 0.1% | TCP CUBIC | 6,889 / 6,835 / 7,270 | 5,649 / 6,151 / 5,365 | ∞ / ∞ / ∞ | 0.32 | 0.47 | 8 |
|  | TCP BBR | 9,953 / 10,001 / 10,001 | 28 / 28 / 26 | 782 / 688 / 788 | 0.81 | 1.08 | 10 |
|  | QUIC CUBIC | 7,747 / 7,702 / 7,082 | 3,077 / 4,760 / 5,239 | ∞ / ∞ / ∞ | 0.46 | 0.59 | 9 |
|  | QUIC BBR | 10,000 / 10,000 / 9,998 | 24 / 24 / 24 | 32 / 32 / 32 | 1.12 | 1.34 | 9 |
| 1% | TCP CUBIC | 1,239 / 1,376 / 1,553 | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | 0.15 | 0.24 | 8 |
|  | TCP BBR | 9,767 / 9,880 / 10,405 | 380 / 509 / 132 | 1,406 / 1,848 / 1,166 | 0.56 | 0.83 | 11 |
|  | QUIC CUBIC | 2,440 / 2,390 / 2,602 | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | 0.26 | 0.33 | 9 |
|  | QUIC BBR | 10,000 / 10,000 / 10,007 | 34 / 34 / 34 | 50 / 52 / 50 | 1.10 | 1.35 | 9 |

### Chain, 40,000 a second

| loss | links | saved a second | p50 ms | p99 ms | cores | all cores | MiB |
|---|---|---|---|---|---|---|---|
| 0% | TCP CUBIC | 40,000 / 40,003 / 40,001 | 24 / 24 / 24 | 27 / 26 / 26 | 1.55 | 2.36 | 9 |
|  | TCP BBR | 40,004 / 40,001 / 39,272 | 25 / 24 / 25 | 363 / 409 / 528 | 1.53 | 2.29 | 12 |
|  | QUIC CUBIC | 39,999 / 40,002 / 39,997 | 24 / 25 / 25 | 27 / 28 / 28 | 1.95 | 2.69 | 10 |
|  | QUIC BBR | 39,996 / 40,003 / 39,997 | 25 / 24 / 24 | 27 / 27 / 27 | 1.88 | 2.59 | 10 |
| 0.1% | TCP CUBIC | 7,102 / 6,908 / 7,299 | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | 0.23 | 0.37 | 9 |
|  | TCP BBR | 40,751 / 39,163 / 39,776 | 64 / 214 / 158 | 885 / 1,206 / 1,018 | 1.20 | 1.84 | 12 |
|  | QUIC CUBIC | 7,745 / 7,572 / 7,870 | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | 0.34 | 0.48 | 10 |
|  | QUIC BBR | 40,011 / 39,998 / 39,982 | 29 / 28 / 28 | 41 / 41 / 40 | 1.77 | 2.44 | 12 |
| 1% | TCP CUBIC | 1,194 / 1,635 / 1,280 | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | 0.12 | 0.20 | 8 |
|  | TCP BBR | 36,717 / 39,367 / 38,997 | 476 / 1,099 / 333 | ∞ / 3,037 / 1,488 | 1.15 | 1.90 | 12 |
|  | QUIC CUBIC | 2,464 / 2,682 / 2,491 | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | 0.19 | 0.27 | 9 |
|  | QUIC BBR | 39,994 / 40,012 / 39,983 | 47 / 44 / 44 | 65 / 59 / 64 | 1.83 | 2.49 | 13 |

### Three paths, 10,000 a second

| loss | links | saved a second | p50 ms | p99 ms | cores | all cores | MiB |
|---|---|---|---|---|---|---|---|
| 0% | TCP CUBIC | 9,999 / 9,999 / 10,000 | 18 / 18 / 18 | 19 / 19 / 19 | 0.65 | 0.83 | 8 |
|  | TCP BBR | 10,000 / 10,000 / 10,001 | 18 / 18 / 18 | 20 / 102 / 19 | 0.90 | 1.16 | 9 |
|  | QUIC CUBIC | 10,000 / 10,000 / 10,000 | 18 / 18 / 18 | 19 / 19 / 19 | 0.80 | 0.96 | 9 |
|  | QUIC BBR | 9,999 / 10,000 / 10,000 | 18 / 18 / 18 | 19 / 19 / 19 | 0.76 | 0.91 | 8 |
| 0.1% | TCP CUBIC | 10,012 / 10,000 / 9,989 | 31 / 31 / 32 | 63 / 65 / 95 | 0.80 | 1.14 | 8 |
|  | TCP BBR | 10,000 / 9,998 / 9,996 | 19 / 19 / 20 | 88 / 81 / 72 | 1.00 | 1.32 | 9 |
|  | QUIC CUBIC | 10,000 / 10,005 / 10,004 | 25 / 23 / 23 | 59 / 56 / 58 | 0.99 | 1.20 | 9 |
|  | QUIC BBR | 10,003 / 10,000 / 10,000 | 18 / 18 / 18 | 25 / 26 / 26 | 0.97 | 1.20 | 8 |
| 1% | TCP CUBIC | 3,961 / 4,313 / 4,206 | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | 0.45 | 0.68 | 8 |
|  | TCP BBR | 9,995 / 10,003 / 10,109 | 35 / 34 / 34 | 241 / 398 / 437 | 0.88 | 1.28 | 9 |
|  | QUIC CUBIC | 6,721 / 6,687 / 6,520 | 6,493 / 6,862 / 7,210 | ∞ / ∞ / ∞ | 0.70 | 0.85 | 8 |
|  | QUIC BBR | 10,000 / 10,002 / 9,999 | 24 / 24 / 24 | 42 / 47 / 42 | 0.98 | 1.21 | 9 |

### Three paths, 40,000 a second

| loss | links | saved a second | p50 ms | p99 ms | cores | all cores | MiB |
|---|---|---|---|---|---|---|---|
| 0% | TCP CUBIC | 40,001 / 40,000 / 40,003 | 18 / 18 / 18 | 20 / 20 / 19 | 1.09 | 1.63 | 9 |
|  | TCP BBR | 39,999 / 39,995 / 39,998 | 19 / 18 / 18 | 21 / 21 / 20 | 1.25 | 1.89 | 10 |
|  | QUIC CUBIC | 39,996 / 40,001 / 39,999 | 18 / 18 / 18 | 20 / 21 / 20 | 1.34 | 1.79 | 9 |
|  | QUIC BBR | 39,998 / 40,000 / 39,996 | 18 / 18 / 18 | 21 / 20 / 20 | 1.36 | 1.84 | 9 |
| 0.1% | TCP CUBIC | 21,712 / 21,615 / 20,925 | 10,876 / 11,146 / 11,500 | ∞ / ∞ / ∞ | 0.71 | 1.14 | 11 |
|  | TCP BBR | 39,997 / 40,006 / 40,013 | 23 / 24 / 25 | 130 / 149 / 307 | 1.41 | 2.20 | 11 |
|  | QUIC CUBIC | 24,102 / 24,024 / 22,373 | 9,091 / 8,538 / 10,536 | ∞ / ∞ / ∞ | 1.13 | 1.51 | 12 |
|  | QUIC BBR | 39,994 / 39,989 / 39,977 | 20 / 21 / 21 | 31 / 32 / 32 | 1.67 | 2.28 | 10 |
| 1% | TCP CUBIC | 4,190 / 4,322 / 4,607 | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | 0.35 | 0.57 | 9 |
|  | TCP BBR | 39,990 / 39,978 / 40,138 | 44 / 48 / 46 | 768 / 1,151 / 553 | 1.30 | 2.10 | 11 |
|  | QUIC CUBIC | 6,913 / 6,642 / 6,665 | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | 0.55 | 0.69 | 9 |
|  | QUIC BBR | 39,986 / 40,011 / 39,990 | 33 / 33 / 34 | 57 / 54 / 52 | 1.79 | 2.43 | 12 |

### Again, with the version that stayed

Commit `2eb8438` has bounds on QUIC's connections and turns, and later changes to the routing. "Narrow" limits the
chain's third link to 50 Mbit/s with a queue of 20 ms. "Outage" silences all that the middle relay sends for 2 s.

| case | links | saved a second | p50 ms | p99 ms | cores | all cores | MiB |
|---|---|---|---|---|---|---|---|
| chain, 40,000, 0.1% | TCP BBR | 40,371 / 39,008 / 39,431 | 184 / 190 / 89 | 1,052 / 907 / 714 | 1.35 | 2.09 | 12 |
|  | QUIC BBR | 40,002 / 40,010 / 40,002 | 29 / 29 / 29 | 56 / 67 / 45 | 2.05 | 2.86 | 14 |
| chain, 10,000, 1% | TCP BBR | 10,236 / 9,992 / 10,084 | 436 / 378 / 428 | 1,281 / 1,432 / 2,408 | 0.45 | 0.70 | 11 |
|  | QUIC BBR | 9,992 / 10,003 / 10,001 | 33 / 34 / 33 | 51 / 48 / 48 | 0.92 | 1.17 | 9 |
| paths, 40,000, 1% | TCP BBR | 39,997 / 39,998 / 40,001 | 43 / 41 / 40 | 1,161 / 1,528 / 985 | 1.17 | 1.93 | 12 |
|  | QUIC BBR | 40,011 / 39,999 / 39,993 | 31 / 33 / 32 | 51 / 53 / 50 | 1.60 | 2.19 | 10 |
| narrow, 4,000 | TCP CUBIC | 4,000 / 4,000 / 4,000 | 26 / 26 / 26 | 28 / 28 / 28 | 0.93 | 1.24 | 8 |
|  | TCP BBR | 3,998 / 4,000 / 4,000 | 27 / 28 / 27 | 350 / 366 / 354 | 0.87 | 1.17 | 8 |
|  | QUIC BBR | 4,000 / 4,000 / 4,000 | 26 / 26 / 25 | 28 / 28 / 28 | 1.15 | 1.41 | 8 |
| narrow, 10,000 | TCP CUBIC | 5,664 / 5,665 / 5,658 | 10,082 / 10,122 / 10,171 | ∞ / ∞ / ∞ | 0.62 | 0.87 | 8 |
|  | TCP BBR | 5,245 / 5,250 / 4,976 | 11,953 / 11,526 / ∞ | ∞ / ∞ / ∞ | 0.54 | 0.73 | 8 |
|  | QUIC BBR | 5,633 / 5,633 / 5,638 | 10,146 / 10,185 / 10,210 | ∞ / ∞ / ∞ | 0.76 | 0.94 | 9 |
| outage, 1,000 | TCP CUBIC | 1,000 / 1,000 / 1,000 | 23 / 23 / 23 | 2,085 / 2,054 / 2,040 | 0.56 | 0.71 | 9 |
|  | TCP BBR | 1,000 / 1,000 / 1,000 | 23 / 23 / 23 | 1,926 / 1,932 / 1,939 | 0.56 | 0.67 | 9 |
|  | QUIC BBR | 1,000 / 1,000 / 1,000 | 23 / 23 / 23 | 2,020 / 1,993 / 1,998 | 0.62 | 0.73 | 9 |
