# Three limits of the guarantee

**In short.** [The layer](guarantee.md) closed an honest link on one draw, its proof stopped at 68 Mbit/s, and nothing ordered a shared line. The first was a window that took
stalls for a queue, and on lossier links it stopped the stream. The second hid two errors in the proof. The third is still so, for a reason.

## Long, lossy links

On `lone` draw 303 a link of 240 ms was closed at 14.2 of 16.9 Mbit/s. A log of its window showed why. Each lost segment made a round trip of confirmations late, and cut the window by
a third or more. Five stalls in four seconds left 226 KB where the link holds 475. Lower classes go first, so the highest that fits bears all of a shortfall: 0.4 s of idle link makes it 1.6 s late.

To find relatives I ran a chain with one such link, 8% wider than a class, for 120 s with the fast router off. Of 96 mixes of width, delay, loss and jitter, 30 closed the link. Shares at 240 ms and 15 Mbit/s, one seed each:

| loss | before | with 60 ms of jitter | after | with jitter |
|---|---|---|---|---|
| 0.01% | 85% | 60% | 89% | 89% |
| 0.1% | 56% | 17% | 87% | 87% |
| 0.5% | 15% | 4% | 86% | 90% |

With enough loss one stall runs into the next, so *every* frame is late and no least round trip shows the truth. But their confirmations come in bunches, and a queue's come evenly.

| change | what it did |
|---|---|
| stalls raise the window's target, by their mean length | 76% in place of 4%, but as many closed links: one stray stall added 720 ms of queue |
| the same, weighed by the share of time spent in stalls | kept. Of 80 runs 6 closed the link; by length alone 10, and by share alone 7 |
| a window shrinks by the square of its excess | kept. Draining a queue fast is an outage to the classes still waiting. From 11 closed of 24 to 5 of 18 |
| a window outlives its connection | kept. The move to QUIC had put it back to 8 KB |
| a long link moves to QUIC at its first loss | kept. TCP stayed at 5.7 Mbit/s until a second loss, 20 s on average |
| the closing strike waits 12 s | kept. Five strikes take 8 s, and so did opening a window. From 5 closed of 18 to none |
| a lone frame raises the idle round trip by a quarter at most | dropped: `sluggard` stopped a chain |
| a link's two connections yield to each other's lower classes | dropped: with data both ways it closed as many links, and saved 144 messages a second for 317 |

Draw 303 then closed no link in six runs, where it had in three of five. What still closes one:

- **0.2 Mbit/s,** in 5 runs of 16, where it was 7 of 16. A packet takes 260 ms there, and one of each class is most of a ceiling.
- **240 ms with 0.5% loss and 60 ms of jitter,** now and then. The shares stay at 80% or more.
- **Links that hold more than a relay's transport may,** which is 6 MiB. `lone` 715 has one of 177 Mbit/s and 330 ms with jitter, where the class at 151 needs 5.3 MB under way before any stall. The draw gave 10% before, and 38% with
  the window's old bound of 4 MiB. With 5.5 it gives 49 to 52%, and closed that class in one run of three. With 8 or 12 MiB the transport cuts the connection, and it gave 33 and 24%. Stalls do the same to 69 Mbit/s at 240 ms and 0.5% loss.
- **Data both ways on a narrow link,** as before. Each origin is promised half, and the simulator's check gives each the whole. But at 0.2 Mbit/s it also happened within that half.

## The 68 Mbit/s

The cap was put down to the window of 64 MiB. Reading the proof again showed that it was worse.

- **Step 4 took the better of two rates, and the gang can have them add up.** A class that is too fast holds the oldest byte while the others fill the window, and only then is it taken over, on a slow path. So a window
  costs its own time *and* a pause. By that sum 64 MiB proved a third of 7 Mbit/s.
- **Step 1 said that 48 MiB hold what fitting classes send.** A packet could wait for 6.9 s on its way out, which allows 68 Mbit/s by chance, and less under a higher ceiling.

A third of 330 Mbit/s needs only the classes up to 151, if little else is lost. So each way of a timetable got a bound of its own, the first ceiling went from 2.2 to 2 s, and the ladder was shifted to have a class there. The worst case now adds up to
45.9 MiB. Turns double, which takes their cost from a third to 4%. The window is the operator's, with no second bound below it.

| for the relays' memory, on paper | why not |
|---|---|
| the origin counts its unanswered bytes | the gang can deliver a packet by a way round, and hand it to the honest relay later |
| a full relay says so, and classes keep to the shortest path | one lie would throw every lower class off its path |
| a relay refuses early packets | a corrupt link with a long allowance still fills it with due ones |
| low ceilings for fast classes only | it closes wide, long links that work today |

Smaller errors, all mended: a taker that confirmed nothing had a packet kept until its answer was due; overdue packets could evict punctual ones; a trickle of old answers kept the origin from asking for its receipt, which made the pause
three timetables; beacons of an earlier turn could put a clock ahead; and on paths of over 280 links headers took more than a thirteenth. My first cure for the trickle had all classes ask while news was old. On a link of 0.2 Mbit/s that fed itself, and a test failed.

On a chain whose relays play `molasses`, 40,000 messages a second were offered. 106 Mbit/s were saved before, and all of them after.

## Shared lines

`needle`, with a line of 40 Mbit/s at one node of the honest path and the fast router off. Shares of the line, simulated, one seed. More than 100% came through the gang.

| line at | gang | rate stated | not stated |
|---|---|---|---|
| a relay | `drip` | 77% | 121% |
| | `jam` | 77% | 62%, and a link closed |
| | `drip+jam` | 77% | 119% |
| | `lift+scapegoat+jam` | 77% | 152%, and a link closed |
| the sender | `drip` | 77% | 44%, and a link closed |

With the rate stated, every run filled the whole ladder and closed nothing. I did not build priorities across a line. A relay would have to be told its rate, and could order only what goes out, while [every burst comes in first](../crates/mesh/PROOF.md#shared-lines).
So the proof would keep its assumption. The price is that the narrowest stated line caps the ladder, even on paths that do not cross it.

## A second reading

Somebody who had written none of this checked each step against the constants. The sums of steps 2, 4 and 5 and of both rows of the table hold. Step 3's factor of 15 was read and not derived again. The fault lay in what the assumptions hid.

**The promise fails on wide, long links.** The README said that it holds at any rate for which the buffers are sized, but no setting raises a connection's 5.5 MiB. A chain of two honest relays, a link of 330 Mbit/s between them,
40,000 messages a second offered, simulated, seed 1, in the second half of 200 s:

| round trip | 5.5 MiB allows | saved | share | first class closed |
|---|---|---|---|---|
| 330 ms | 140 Mbit/s | 137 | 42% | 269 Mbit/s |
| 500 ms | 92 | 89 | **27%** | 151 |
| 600 ms | 77 | 73 | **22%** | 113 |
| 600 ms, with the fast router on, for 300 s | 77 | 70 | **21%** | 113 |

So a third of the full stream is lost from about 420 ms on. The theorem was true only because assumption 2 cannot hold for such a `C`. It now says so, which mends nothing. The cure is to let the window and the transport's bounds grow together with `guarantee_bytes`, and is not built.

**On paper, the gang can cut such a link.** The transport's 6 MiB are for all of a relay's connections, so a full window leaves half a MiB. Corrupt neighbours that hold more than that, and turn it over faster than the honest link's round trip, have the honest connection cut off as the stalest.
The simulator bounds each connection alone, so the runs that chose 5.5 MiB could not show it.

**The first ceiling is rarer than it looked.** `A` is at least 12 x (links + 1) x the path's delay one way. The 110 Mbit/s of the default window, really 109, are for that ceiling alone. [The proof](../crates/mesh/PROOF.md#assumptions) now has the others.

Smaller errors, mended in the text:

- Step 4 had class 0 send once a second, but a full packet takes it 1.2 to 3.2 s under the first ceiling. The pause is the same, since data arrives in half a timetable.
- Step 4 gave the disk a second, where step 5 has room for 0.75 s, and no assumption named it.
- The table's memory is for one origin.
- The theorem put the warm-up first. The gang can spend it at any time.
