# One signature check for each hand-over

**In short.** A relay used to sign once and verify twice for each packet. It now verifies once, and signs for about one packet in three. The protocol's part of a hand-over fell from about 140 µs to 55,
of which 45 are the one check and the body's hash. No statement or evidence file changed its format. **A whole hop gained only a sixth, and still takes 1.6 times its roofline:** most of the rest is the transport and the kernel.

All times are from a 32-core virtual machine that other work kept full, and a figure can vary by half between runs. Trust the pairs.

## The problem

A relay at the full rate took 0.33 to 0.4 cores, and a model without signatures 0.12. The cost was for each packet, and not for each byte. Ed25519 was a quarter of the relays' time on `calm`, and over 40% on a saturated chain.

## What each change gains

`cargo bench -p scree-mesh --bench hop` times one relay of a chain without its transport. Each cell has the fastest round of two runs, in µs for each packet.

| | 57 KB every 1.4 ms | 57 KB every 5 ms | 1 KB every 0.2 ms | 1 KB every 40 ms |
|---|---|---|---|---|
| before | 131, 146 | 126, 136 | 130, 133 | 124, 116 |
| A alone: check only a taker's latest statement | 101, 80 | 99, 80 | 89, 76 | 78, 61 |
| B alone: sign for several packets | 71, 72 | 75, 73 | 51, 66 | 109, 109 |
| A and B | 74, 83 | 77, 73 | 71, 67 | 87, 67 |
| and a check without two square roots | 57, 85 | 61, 53 | 54, 46 | 60, 55 |
| and a hash table of transits, and frames encoded in place | 51, 59 | 56, 61 | 42, 51 | 53, 54 |

B does nothing for a quiet link, and probes are a quarter of `corvane`'s hand-overs, so both are kept. The last row is within the noise. It follows a profile in which those steps took 2 to 3%.

With real processes, old and new ran side by side on chains of three lab relays, under the audit. They lack the table's last row.

| messages a second | µs for each hand-over, before | after | cores of a relay, before | after |
|---|---|---|---|---|
| 40,000 | 332, 387, 354 | 298, 296, 312 | 0.31, 0.34, 0.32 | 0.27, 0.28, 0.26 |
| 4,000 | 327, 330 | 215, 238 | 0.27, 0.22 | 0.17, 0.20 |
| 1 | 787 | 746 | 0.020 | 0.019 |

The router made some 800 packets a second at either load, and 25 when idle. **So the cost falls with the load only if packets become fewer.** A relay that no packet names has no timer.
Ten seconds of `corvane` took 92 and 92 s of CPU before, and 79, 89 and 80 after. Its waits were the crowded machine's, and show nothing.

## Custody

| option | |
|---|---|
| A statement that lists its packets, or has their tally | Records hold statements, so evidence would need two formats for ever. A list also grows. |
| Sign only when a packet is lost | A dropper would be asked for its signature after the fact. |
| Sign on a timer | A wake-up and a write at each end cost more than the signature that they save. |
| **Sign only some of today's statements** | They were cumulative all along. |

A statement goes with a confirmation or report that leaves anyway. Simulated `corvane` has 8,500 hand-overs and 2,900 statements a second. There could be fewer, but a timeout has to bring two of them, or a second set of books would not show.

**The rule for pairs had to grow.** It knew that the second statement adds one packet. With twenty between them, nineteen could have hidden a loss. The growth of the link's tally says how many there were, and which.
A thief can reset that tally by calling with another life. Then more came than the difference says, so an honest relay is still safe.

**Checking late.** [An earlier entry](evidence.md) refused that, since blame then fell on the last relay that had signed. Blame now rests on reports. What remains is that a record must never hold an unchecked signature,
so packets wait outside the ledger, and enter it as passed or as discarded.

**What got weaker.** A relay that takes two or more packets from others between two statements can leave a loss out of its total unseen. That was always so, but statements are now further apart.
And one that also takes the loss out of the link's tally is not convicted. Both could as well book the loss as expired, and are avoided just the same.
At 1 in 2,000, on two seeds, `drop`, `cook` and `substitute` were convicted after one loss, and the other five kinds avoided after one to three, as before.

## The sender's signature

Packets that leave together share one, over a Merkle root. That spares the origin all but one signature of a block, and the far end all but one check. A relay gains only in a backlog, since a block's packets take different paths. It was not timed alone.

A node that remembers a root must compare the signature too. Otherwise it would pass on a packet with a spoilt one, and the next relay would cut it off.

| rejected | why |
|---|---|
| A MAC for each relay in place of the check | A thief of the relay's key could forge packets to it, and move its window of serials out of the sender's reach. Stolen keys are the steady state. |
| A signature over packets that are yet to come | They would have to wait for it. |

## Which Ed25519

In µs: the fastest of 40 rounds, and the median after a sleep of 2 ms, each in two runs.

| | sign | verify | verify after a sleep |
|---|---|---|---|
| `ed25519-dalek` 2, `verify_strict` with the key parsed each time | 14, 17 | 38, 44 | 56, 59 |
| **the same, with the key kept, and plain `verify`** | | 30, 36 | 47, 50 |
| `ed25519-dalek` 3, likewise | 14, 16 | 31, 35 | 45, 51 |
| `aws-lc-rs` | 8, 9 | 29, 38 | 51, 59 |
| `graviola`, which needs a recent processor | 9, 7 | 35, 27 | 53, 41 |
| `ring` | | 36, 50 | 65, 77 |
| only the arithmetic of a check with a table for the key | | 31, 25 | 43, 41 |

I expected aws-lc to win. Its lead in verifying was the two square roots that we wasted, and signing has become rare. So the library stays. The strict checks are made on the bytes of `R` and once for each key, and a test compares them with `verify_strict` on points of every small order.

## Frames

Simulated `corvane` has 1 confirmation, 1.1 reports, 0.2 pings and 0.07 dials for each offer. **The confirmation stays a frame of its own,** since it is what shows a dead link.
By reckoning, a wait of half a millisecond would find a report to travel with one time in three to ten, and cost a timer the other times. That was not built.

## The push-back

A taker that pleaded no exit had its giver send the packet again. `smear` pleads that and passes the packet on. Simulated for 10 s, on seeds 71 to 73:

| | p99, ms | crossings |
|---|---|---|
| `field` under `smear`, with it | 785, 752, 1,021 | 17.6, 19.9, 18.1 |
| without | 526, 425, 669 | 13.5, 15.2, 14.4 |
| `corvane` before this entry | 38.6, 35.1, 37.0 | 13.8, 12.7, 13.4 |
| with the new custody | 39.7, 37.2, 35.3 | 13.3, 13.5, 12.4 |
| and without the push-back | 39.5, 33.5, 35.9 | 13.4, 12.7, 13.0 |

Its last commit is 87f816b.

`the_receivers_last_two_neighbours...` failed on one of its seeds half-way through this work. At the end it passed on 31 seeds of 32, and failed on seed 4, which the test does not play. That was not traced.

## The roofline now

For 57 KB, at 720 packets a second.

| | µs | cores |
|---|---|---|
| a model relay: two sockets, and no signature or hash | 140 | 0.10 |
| one check, the body's hash, and a fifth of a signature | 45 | 0.03 |
| **the roofline** | 185 | 0.13 |
| the protocol's own bookkeeping | 10 | 0.01 |
| a lab relay, measured at about 900 packets a second | 300 | 0.27 |

A profile of that relay gives the kernel 35%, Ed25519 18%, allocating and copying 16%, TLS 9%, the mesh crate 6% and BLAKE3 6%. Beside other work, the check takes nearly twice its best time.
What is left is in the transport: its copies, its allocations, and a timer that rings for deadlines that have been put off.
