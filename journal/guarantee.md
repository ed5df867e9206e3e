# A layer that keeps promise 4

**In short.** The first router broke promise 4: [a gang](gang.md) left it 0 to 1% of a lone honest path. Any fast router estimates, and the gang writes the estimates. So the promise
now has [a layer of its own](../crates/mesh/PROOF.md#the-scheduled-mode), which sends at fixed rates by signed timetables and learns from nothing but deadlines. The proof gives a third of the path.
It measures about four fifths. Its cost is a slow start: it may be 100 s before it gets a turn, and its waits are a few hundred milliseconds or more.

## The design

The starting point was a model: a ladder of rate classes, timetables that relays hold each packet to, and nested answers. It trusted wall clocks, had no memory budget, and left three
`lone` draws of ten at 29 to 38%. Only the last design below was built. The others fell on paper.

| design | why not |
|---|---|
| flood everything, with back-pressure | the gang fills an honest link with copies that the honest relay has not seen yet, and every node checks every signature |
| windows on each path, and no clocks | the gang hoards packets and releases them together, so every link of an `h`-hop path must have room for all. That leaves `C/h` |
| police each flow's rate at each relay, and no clocks | sound, but a relay needs a slot for each flow on trial, so few paths are tried at once and the search takes hours |
| hold each packet until its booked time, as the model does | a round trip is then the whole timetable, some seconds. That fills a relay's memory and the sender's window at a fraction of the rate |
| always take the shortest open path | all packets under way fail on the same link, so a timetable's worth of them buys one strike |
| **timetables that give priority, and hold nothing back** | built. A packet that meets no queue takes the path's own round trip |

Time comes from signed beacons, which can be held back but not signed ahead. A *ceiling* on each path's allowances bounds how long a slow path can hold the oldest data.

## Wrong guesses

Each row is a run that failed, and the mechanism that was mended. Shares are of the honest path's capacity, simulated.

| what I believed | what happened | what changed |
|---|---|---|
| a class can book each link without gaps | bookings on crossing paths pushed each other out to the longest timetable. The first `lone` runs gave 0 to 80% | book the first gap, send at 85% of the booked rate and not 97%, and keep to one path when blocked |
| QUIC's parity costs little | it added 58% to packets of 4 KB, on the very link whose capacity was promised | small groups of this layer go without |
| a frame that was written is gone | a move from TCP to QUIC lost some 1,700 answers, and each was a strike on an honest link | frames are kept until they are confirmed |
| a random walk weighted by strikes spreads the search | 7,000 failures gave about 300 distinct strikes | draw paths by cost to the far end, with a price on packets under trial |
| failures can be pooled over all classes | classes that were too fast hid the honest path from those that fit. `garble` and two `lone` draws stayed at 0% | each class has its own costs, pooled failures saturate, and crowded links are left out |
| answers are too small to need care | the queue of packets one way shrank the answers' window the other way. `needle`'s link was closed at 142 Mbit/s of 200 | a window may always keep 4 KiB waiting |
| resends should go to proven flows only | the oldest data starved behind them: 14 to 17% on one draw | any flow takes what has waited 300 ms. That draw gave over 70% |
| a link's queue may be one idle round trip | at 0.2 Mbit/s the round trip is the frame's own length. The queue grew to 1.4 s and closed an honest link | the queue, and each round trip's growth, is 100 ms at most |
| late confirmations mean a queue | one stall on a link of 240 ms cut its window to a fifth, and it took 3 s to grow back. An honest link was closed in three runs of three, which gave 69 to 73% | a window shrinks by a third at most in a round trip. One run of three, and 75 to 81% |
| a timeout may free its data at once | a relay that timed packets out and then delivered them made all carry the same bytes: 37% and 50% on two draws, and 9% [under a gang](breaking-the-guarantee.md) | a class that has had false alarms waits for its deadlines. The draws gave 78 and 86% |
| stray loss does TCP no harm | 0.01% on a link of 240 ms held TCP to 6 Mbit/s of 17, and the draw to 28% | a long link moves to QUIC when TCP could not carry what is promised. 77% |

## Whose turn

On a lone narrow path the stream is always behind, so the layers have to take turns. The question is how long the fast router may keep the line while it is behind.

| patience | for | against |
|---|---|---|
| 40 s | an attack that leaves a trickle is ended sooner | a turn's first ten seconds lose about four. A refill at 0.5 Mbit/s, which the fast router ends in 98.7 s, took 103 s. A narrowed path gave 0.194 of the 0.2 Mbit/s that its test asks for |
| **100 s** | an honest narrow path, and a mesh that is only overloaded, are left alone for longer | such an attack lasts 100 s. One that stops the stream still loses after 12 s |

A turn may end early when the stream catches up, or every short outage would cost two minutes of slow sending. At first the fast router then had its whole patience again. But under `withhold` the data
*has* arrived, so the guarantee catches up at once. That gave the gang another 100 s, and left 53% in place of 89%. A turn that ended early is now still owed.
[Later](bugs/g1-unjudged-guarantee.md) the guarantee came to be judged too.

## What is left

- The proved warm-up is years, and the measured one seconds. The gap is the proof's, which charges every strike a whole timetable.
- The gang can hold the oldest byte for two timetables, so the proof needs [a large window](guarantee-limits.md#the-68-mbits) for a wide path.
- Classes are ordered within one connection. Nothing orders the links of a shared line, so [its rate has to be stated](guarantee-limits.md#shared-lines).
- With the keys of the path's relays, a gang forges their timeouts and gets the path closed. `scapegoat+ghost` then left nothing. With the later router it was `molasses+ghost` that did, until [spreading](bugs/g4-stolen-keys.md).
- An honest link can still be closed for a while, [at the extremes](guarantee-limits.md#long-lossy-links).
