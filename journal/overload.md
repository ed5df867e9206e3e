# An endpoint that is short of CPU

**In short.** A sender that was short of CPU mistook its own slowness for an attack, sent more copies and resends, and
so became slower still. It now works in short turns, and behind a backlog it sends fewer copies and resends later.

A *turn* is one pass of the sender's event loop. *Crossings* count how often a byte crossed a link for each byte
delivered. `calm` has no faults, `corvane` is the main attack, and `ceiling` offers 400,000 messages a second
([glossary](glossary.md#tests-and-workloads)).

**Since then.** The connections have [a thread of their own](mesh-thread.md) at all times, and the guess in the last
section was wrong.

## The problem

Pinned to three cores together with the checker, `calm` saved 26,800 and 14,000 a second in two runs, at 21 crossings a
byte where it needs 7. `ceiling` saved about 200,000. Timers in the sender showed one cause for both.

**The sender sent a whole window before it read anything.** One turn took 330 to 390 ms on three cores, and 25 ms on
`ceiling`. The answers that waited meanwhile were timed as the links' round trips: 470 ms, where the truth was 24. The
window follows the round trip, so it grew to 28 MB, and the turns with it. Packets ran past their deadlines, the sender
took that for an attack and went up to three copies, and up to two thirds of the data was resent. I had guessed that
links were being judged narrow and given small packets. They were not: packets stayed full.

## The steps

On an idle 32-core AMD EPYC virtual machine, one run of 8 to 14 s a cell, seeds differing. The audit shares the pinned
cores. Above 40,000 means that an earlier backlog was draining.

| saved a second | `calm`, 3 cores | `corvane`, 5 cores | `ceiling` | `corvane` at 120,000: p50, p99 |
|---|---|---|---|---|
| before | 26,800; 14,000 | | 261,000; 194,000; 201,000 | |
| a turn ends after six packets; fewer copies behind a backlog | 24,500 | 29,100 | 212,000 | |
| behind a backlog, resend only what is later than the rest | 44,200 | 39,400 | | 156, 285 ms |
| the connections work beside the machine in long turns | | | 284,000 | 201, 309 ms |
| copies go sooner when the sender's own CPU is the cause | | | 300,000 | 75, 161 ms |
| the same with packets of 256 KiB (249f7af), not kept | 40,100 | 36,700 | 315,000 | 72, 136 ms |
| with relays watching and measuring links | 30,000 | | 325,000 | |

- **Short turns were not enough.** On a starved host the time that a packet takes has a long tail, and deadlines made
  for an attack still resent 30 to 40% of the data, three copies each. Behind a backlog an early resend gains nothing,
  so it now waits for the mean and four deviations of the real flights.
- **The backlog sets the copies.** The stream settles where the backlog is just long enough to shed the copies that it
  cannot afford, so whatever backlog is set as the threshold becomes a wait that every message has. Half a window meant
  150 ms. An attacker can cause a backlog, but cannot keep the sender short of CPU for long. So only a shortage of CPU
  lowers the threshold, to an eighth of a window.
- **A second thread, but not always.** A thread of their own for the connections would add two wake-ups at each end to
  every wait. Instead a turn that has moved 512 KiB starts a thread for the next one. At the first threshold, 320 KiB,
  that happened 95 times a second on `corvane`, for nothing.
- **Larger packets** should have saved a quarter, by my count of what is fixed in a packet's cost. They gained 5%, in a
  run that the host disturbed, and every relay would have had to allow for them.
- **Watching links.** The pinned `calm` lost a quarter when relays began to [ping spare links](watched-links.md), and I
  blamed those dials and pings. A sender that is short of CPU now asks for none. That gave 32,000 on another seed, so
  the guess explains little of it, and the rest is not traced.

## What limited `ceiling` then

The sender's mesh thread takes 350 µs a packet and is 91% busy: about 100 for its signature and the check of the first
custody statement, 115 to copy, seal and hash, and the rest to plan and to read reports. The receiver's is close behind,
with a third of its time in BLAKE3, once for the packet and once for the batch. 400,000 a second needs both under 270
µs, and more for a short wait. That would take sealing and checking on further threads, which the protocol code, having
no threads, would have to ask for as jobs. That guess was wrong, and the second thread is now there for good
([mesh-thread.md](mesh-thread.md)).

The code that hands packets on walks the whole buffer at each answer, and I expected to have to fix that. It took 2% of
the sender's thread, and 0.5% once turns were short.
