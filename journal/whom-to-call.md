# Whom to call

**The problem.** With all relays of one provider cut off, the page said "Healthy". On busy cores it listed the eight working relays as "avoided". Both came from
showing the router's beliefs, which serve speed: it avoids whatever was late once, and soon stops trying what is dark.

## Options

| Source | Why, or why not |
|---|---|
| The router's standings | With four of 12 relays dark on busy cores, 11 were "avoided". With none dark, all 12 were. |
| Roll calls | Every relay checks every reply, so they come every six minutes for 600 relays, and never by themselves for 200,000. They show no loss. |
| The router's reports of loss | It sends where it likes, and its deadlines are a few milliseconds, so a busy core is a loss. Only who was *heard* is taken from them. |
| **Checks of the watch's own** | Empty packets on random paths, with 400 ms for each link. They use the existing frames, so old relays carry them. |

The first was measured, and the other two were judged by reading.

## The design

A credit pays for the checks: 0.6 a second, and one for each 32 saved messages, up to 8 a second. A reserve of 200 is for following failures up. Routine checks go to the
provider or region with the oldest news, so a dark one is soon tried however large the mesh is. A failure has the relay tried again, with a random other of its provider and of its region.

A failure shows on a link, so nodes, providers and regions are all suspects. The one whose links differ most from the rest (a G test) is named, its crossings are removed,
and the search repeats. The ends are suspects too, so a dead receiver is not put down to its neighbours.

Nothing but displays depends on it. *Convicted* comes from the exclusions alone, is said only of relays, and needs evidence. Liars can make an honest provider look degraded,
and down if no check reaches it by an honest neighbour. With two thirds of 600 relays lying about one provider, it was never down in 5 × 120 rounds of the unit tests' model.

## What failed

| Version | What happened | Change |
|---|---|---|
| One threshold for all suspects | In the model, 600 relays gave chance 600 tries, and two tests named an innocent provider. | A suspect pays 2 ln n for being one of n. |
| All crossings of a minute pooled | 90 real relays on two cores had one flagged within 95 s. Checks crowd round a suspect just while everything is late. | Crossings are compared within periods of 4 s, and a suspect must stand out in three. |
| Lost and late counted alike | With half of all late, a dark provider was not three times worse than the rest, and the page's test timed out. | Losses are also judged by themselves. |
| Lateness accuses a single relay | Eight of 90 were flagged in 215 s. The guess that a busy core delays all alike was wrong: one process can be slow for many seconds. | Lateness accuses only a provider or region of several relays. |

The last has a price. A single relay whose line loses datagrams stays "up" while its links repair them, and shows only in its provider's share of late checks.

## Figures

Real processes on two cores that other work kept full, one run each. Losses were made with nftables, or by the lab for 90 and 600 relays.

| Case | Result |
|---|---|
| 12 relays, idle, one provider dark | The warning after 8 s |
| 12 relays, a whole region dark, so that the stream stops | `region_down` after 8 s |
| 12 relays, one provider loses 20% of its datagrams | First and degraded after 17 s, with 60% of the others' checks late. The first version took 4 s on calmer cores. |
| 90 relays, 500 messages a second, ten minutes without a fault | Nobody flagged |
| 600 relays on 22 shared cores, one provider dark and one dropping 1 packet in 5 | The warning after 9 s. The dropper was named after 1 s, by a conviction or by the checks, and no other provider ever. |

In the model, a round takes 1.2 ms of CPU for 600 relays and 7 ms for 200,000, or 5 and 11 ms with a third of the relays losing. It runs off the mesh loop, and in both
a dark twelfth is down after 10 rounds. No real mesh of that size was tried.

Over three relays, a check's offer, confirmation and report are 616 bytes of frames on the sender's line. With custody, a ping and the transport's own packets that is put at
1.5 KB, or 0.08 GB a day when idle, and more where it has to dial. **Not measured:** the bytes on a real line, and the effect on the main job's p99.

**What stands in the way.** No check leaves during a fallback mode, because relays may then refuse all else, so states stand still in a long one. Checks are empty, so a gang that
serves small packets looks up. Only the stream's own losses, as `suspected`, show it.
