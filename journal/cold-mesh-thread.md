# The mesh thread waits for memory

**Summary.** On `field` the sender's mesh thread takes 0.36 cores, where it took 0.50. Half of that gain is less work, with the same decisions. The other half is [the sealer](top-rate.md), which now runs at the rated load too.
**The target of 0.35 is just missed, and the top rate has not moved.** The gain on an aged mesh was not measured.

## What was wrong

A profile of 79db3b66 at full size was flat, and its largest entry had 4.6%. The router's prices had 9% together, and 23% in the fifteenth minute. The allocator had 9%, and ciphers, hashes and signatures about 13%.

`perf annotate` put most of a price's time on its first loads. It read six records in turn, each a miss, since a link is priced once in many milliseconds and 600 relays share the caches.
Other work grew with a packet's next hops, of which data has up to a hundred: the header was copied for each frame, and the longest way on took a sort for each hop of depth.

The least that the thread could take is about 0.13 cores, which is what the sealer now takes for the ciphers, hashes, parity and signatures alone.

## What each change gains

These are the sender's samples in `scree-sim run FIELD --seconds 8 --age-s 900 --real-signatures`, of about 6,300 before. The machine was crowded, so those after are scaled by the time of a signature. Each is one run.

| change | where | before | after |
|---|---|---|---|
| The longest way on takes two passes | each packet, at relays too | 197 | 23 |
| An audit's tree stops at the suspect, and its prices are fetched | audits | 252 | 81 |
| Parity is made from the pieces where they lie | sealing | 287 | 154 |
| Junctions are found in one pass over all links | each block | 103 | under 25 |
| What a price or an allowance needs of a link is one line of the cache, and a relay's links are fetched together | allowances | 114 | 51 |
| The same | searches and detours | 489 | 366 |
| Report keys lie in a table by relay | reports | 120 | 32 |
| The pacer's window is not worked out while there is no bulk | each turn | 60 | under 25 |
| Flights lie in a queue, and recent arrivals are remembered, under `nursery` | acknowledgements | 103 | 31 |

A shared header, next hops that are encoded in one piece, reports that are read along their plan, and links' margins that are kept were each too small to tell from the noise.
**Fetching did nothing for the probes' survey,** which had 345 before and 331 after. It reads the links in order anyway.

**The decisions are the same.** The simulator's `history` was equal before and after in twelve runs: seven reference workloads, an aged mesh, three further attacks, and `ceiling` on modelled machines.

## At full size

On a quiet virtual machine of 32 cores, without link-time optimisation: `field` for 12 s, of which the first 5 do not count, and `ceiling --rate 800000 --seconds 6`. The runs of each table took turns.
The new builds had an early form of the changes to the clients' threads too.

| seeds 7101 to 7103 | 79db3b66 | with less work | and always the sealer |
|---|---|---|---|
| `field`: cores of the mesh thread | 0.54, 0.50, 0.49 | 0.44, 0.45, 0.43 | 0.39, 0.41, 0.37 |
| its p99, ms | 72, 74, 75 | 66, 80, 68 | **139**, 88, 77 |
| `ceiling`: thousands a second | 351, 406, 441 | 406, 387, 449 | 349, 398, 423 |
| cores of the mesh thread | 0.94, 0.93, 0.91 | 0.87, 0.85, 0.91 | 0.57, 0.66, 0.70 |

The sealer's p99 followed the time that the host took from the machine in those runs. So it was played again, in changing order:

| `field`, seeds 7201 to 7206 | with less work | and the sealer | and, instead, glibc without fast bins or trimming |
|---|---|---|---|
| cores of the mesh thread | 0.46, 0.44, 0.44, 0.44, 0.42, 0.47 | 0.38, 0.36, 0.36, 0.35, 0.36, 0.42 | 0.46, 0.46, 0.41, 0.41, 0.43, 0.44 |
| median, ms | 56.4, 56.4, 56.8, 56.1, 55.2, 58.8 | 57.4, 57.8, 57.3, 53.7, 55.8, 60.6 | 57.1, 58.1, 56.3, 53.6, 55.9, 57.3 |
| p99 | 87, 65, 71, 65, 65, 76 | 66, 67, 65, 61, 74, 72 | 68, 91, 65, 64, 85, 65 |

**The sealer is a trade.** It takes 0.13 cores to spare the mesh thread 0.08, and adds about 0.8 ms to the median. Its p99 was the lower in four pairs of nine.
Each packet needs two more wake-ups, which may cost more where the host is slow to wake a core. It is kept for the slack, from half the rated load on. It stays off on short paths, where it gained no rate.

## The longest turn

After a minute of attack, weighing the charges against droppers took 6 to 10 ms, twice a second, and all data waited. It now goes 512 steps at a time, and takes half the powers.
From the 40th to the 70th second of a simulated `field` on a crowded machine, turns of over 4 ms fell from two a second to none, and the longest from 9.8 ms to 3.1. The gain in the wait was not measured.

**This alone changes decisions.** With over about 80 charges, the verdicts come up to a dozen turns later.

## Tried, and not kept

| | outcome |
|---|---|
| Ruling links out of a search by a bound on their price | Only counted. Of 19,200 ways of links, 800 to 2,500 are up. A search meets 160 to 810 of them, and a bound by length would rule out 14 to 43% |
| Looking for the offence in a record before its signature is checked again | Looking takes most of the checks itself, up to two for each link in the record |
| The allocator's settings | Within the noise, above |

## Wrong guesses

- **That the gains would add up to a third.** They came to 14%. A thread with less to do also takes more turns, each of which begins cold.
- **That the mesh thread held the top rate.** It was the one full thread, and relieving it by a third gained nothing.
- **That the budget for frames did.** Full packets are not charged to it, and with free cores the simulator carries 800,000 a second.

## What stands in the way

**On `field`,** with the sealer, a quarter of the thread is the kernel's: sleeping, and waking the sealer, the links and the stream. Reports take 15%, the probes' survey 10%, and the allocator about 8%.
The survey prices all links anew once an eighth of its targets are used. A rarer one would change where probes go.

**At the top rate** all stages are nearly full together. This is one run of `bench/stages` with the sealer forced on, where the window's messages waited 233 ms in the receiver's queue, and 36 for a packet.

| thread | running, % | on the disk | waiting for a core | idle |
|---|---|---|---|---|
| the receiver's commits | 54 | 29 | 5 | **11** |
| the sender's clients, two | 79 | 0 | 7 | 14 |
| the receiver's links | 71 | 0 | 14 | 15 |
| the sender's commits | 56 | 20 | 5 | 19 |
| its links | 66 | 0 | 10 | 24 |
| its mesh thread | 66 | 0 | 8 | 26 |
| the receiver's mesh thread | 60 | 0 | 9 | 31 |

In another run, from which the host took time, they waited 205 ms for a packet while no thread was full. Which of the router's windows held them was not traced.
The mesh takes 20 cores for 400,000 a second, 12 of them in relays, so 600,000 would take 30 of the machine's 32. It needs cheaper commits, links on several threads and cheaper hops, all at once.

**The relays' profile is still flat.** The kernel's sleeping, waking and UDP have about 36% of it, and the mesh crate's own code about 7%.
