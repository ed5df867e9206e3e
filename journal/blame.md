# Excuses are free, so they cannot be trusted

**Problem.** The first complete version was fine on a calm mesh and against black holes, and poor against the mix. Simulated,
20 s, seed 1 (seed 2 for single kinds), p99 in ms:

| version | corvane | hunter | all black holes | all sinkholes | all silent | all throttles |
|---|---|---|---|---|---|---|
| 1. A relay that says "I am held up" is hardly blamed | 125 | 378 | 66 | | | |
| 2. Excuses raise doubt; claimed link times need to be plausible; resend after 1.25 round trips | 46 | 95 | 49 | 91 | 132 | 3,238 |
| 3. Doubt falls on both ends of the link; queues are kept out of the round trip | 49 | 92 | | 54 | 57 | 104 |

**How I knew.** I printed each overdue packet with its route, and marked the relays with their kind afterwards. Nearly every
loss was excused. Sinkholes sent the report that an honest relay sends at a slow link, and throttles claimed links of 0 ms
and so drew all three lanes.

**Wrong guesses.**

- *Be lenient with excuses, since a quarter of the links really are down.* Leniency is dear and harshness is cheap. An honest
  relay whose exits are down is useless for the moment too, and one delivery clears it.
- *Blame whoever holds the packet.* A silent relay never signs, so it never holds anything. It stayed "proven" for ever, and on
  `needle` the stream stopped for 5 s with all lanes starting at dead sleepers.
- *Scale everything by the smoothed round trip.* Throttled lanes raised it to 1 to 2.6 s. Timeouts and patience grew with it,
  which made room for longer queues. It is now capped by the idle time of the best lane.
- *Believe the queue that a relay reports.* One that delivered everything and called its honest neighbours narrow raised p99 to
  148 ms. Counting only what the origin's own clock saw brought it to 52.

**After a sweep.** When corruption had passed through all 40 relays of a test mesh, waits stayed at 33 ms against 21. Healed
relays were serving terms, and every relay had strikes. Trying excluded relays once exclusions lengthen the best route by
30% gave 32. Counting only strikes above the average gave 27, but raised `corvane` from 49 and 48 to 67 and 57 on two seeds,
because under attack the average is high. Doing so only after 3 s without a loss gave 26, with `corvane` at 50 and 52.

**Not solved: turncoats.** They serve scouts and fail under a lane's load. With 400 of them p99 is 495 ms. Three strikes for
a relay that fails its first lane, and a higher price for relays that have never carried one, left it at 480 to 940. Scouts
that look like a lane, a train of 16 packets, are the next thing to try.

Runs of 20 s differ by tens of percent in p99 from one small change to the next. Differences under a third mean little.
