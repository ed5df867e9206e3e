# Excuses are free, so they cannot be trusted

**In short.** When a packet is late, the sender has to decide which relay to route round. Corrupt relays escaped that by
sending the same reports as an honest relay at a slow link. Once excuses no longer shielded anybody, the simulated p99
under the main attack fell from 125 ms to under 50.

A *lane* is a route that the stream depends on, and a *scout* a spare copy of a packet that tries another. A relay is
*proven* if it delivered what it was last given. *Doubt* about it lasts until its next delivery, and *strikes* fade only
with time. [The glossary](glossary.md) describes the workloads and the kinds of corrupt relay.

**Since then.** The harshness was [partly taken back](bad-luck.md), since it also fell on honest relays. That entry and
[more copies](more-copies.md) answered the turncoats.

**Problem.** The first complete version was fine on a calm mesh and against black holes, and poor against `corvane`,
which mixes all kinds of attack. Simulated, 20 s, seed 1 (seed 2 for single kinds), p99 in ms:

| version | corvane | hunter | all black holes | all sinkholes | all silent | all throttles |
|---|---|---|---|---|---|---|
| 1. A relay that says "I am held up" is hardly blamed | 125 | 378 | 66 | | | |
| 2. Excuses raise doubt; claimed link times need to be plausible; resend after 1.25 round trips | 46 | 95 | 49 | 91 | 132 | 3,238 |
| 3. Doubt falls on both ends of the link; queues are kept out of the round trip | 49 | 92 | | 54 | 57 | 104 |

**How I knew.** I printed each overdue packet with its route, and marked the relays with their kind afterwards. Nearly
every loss was excused. Sinkholes sent the report that an honest relay sends at a slow link, and throttles claimed links
of 0 ms and so drew all three lanes.

**Wrong guesses.**

- *Be lenient with excuses, since a quarter of the links really are down.* But leniency is dear and harshness is cheap.
  An honest relay whose exits are down is useless for the moment too, and one delivery clears it.
- *Blame whoever holds the packet.* A silent relay never signs, so it never holds anything. It stayed "proven" for ever,
  and on `needle` the stream stopped for 5 s with all lanes starting at relays that had behaved at first and then gone
  silent.
- *Scale everything by the smoothed round trip.* Throttled lanes raised it to 1 to 2.6 s. Timeouts grew with it, and so
  did the time that a relay may hold a packet, which made room for longer queues. It is now capped by what the best lane
  takes when it is idle.
- *Believe the queue that a relay reports.* One that delivered everything and called its honest neighbours narrow raised
  p99 to 148 ms. Counting only what the sender's own clock saw brought it to 52.

**After a sweep.** When corruption had passed through all 40 relays of a test mesh and left again, waits stayed at 33
ms, against 21 before. Healed relays were still excluded, and every relay had strikes. Three changes were tried:

- Trying excluded relays again, once exclusions lengthen the best route by 30%, gave 32 ms.
- Counting only strikes above the average gave 27. But it raised `corvane` from 49 and 48 to 67 and 57 on two seeds,
  because under attack the average is high.
- Doing that only after 3 s without a loss gave 26, with `corvane` at 50 and 52.

**Not solved here: turncoats.** These relays serve scouts and fail under a lane's load. With 400 of them p99 is 495 ms.
Three strikes for a relay that fails its first lane, and a higher price for relays that have never carried one, left it
at 480 to 940. Scouts that look like a lane, a train of 16 packets, seemed the next thing to try.

Runs of 20 s differ by tens of percent in p99 from one small change to the next. Differences under a third mean little.
