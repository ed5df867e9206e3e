# The long attack: old blame shares one price

**Verdicts outlived the corruption.** Under `field`, 530 of 600 relays were soon excluded, the router had no second lane, and the p99 went from 0.1 s to seconds.
Now an exclusion bars nothing. A conviction has its full price for 30 s, and all older ones share one such price. Suspects and links' queues age too.

[The steady state](steady-state.md) has later figures.

## How it was found

[The soak of 0.6.0](last-check-0.6.0.md#the-soak) showed it, and a later study traced it. The simulator had hidden it by giving every exclusion 60 s. It now has the
daemon's doubling terms, and `--age-s` starts it with the exclusions that so long an attack leaves. It does not age the router's other beliefs, which take some 200 s.

A relay of `field` stays honest for 18 s and corrupt for 40, on average. Three verdicts last far longer:

1. An exclusion barred a relay from detours, scouts and every lane but the first. So 79% of blocks had no parity, though under 1% lacked the room.
2. A suspected dropper cost half a round trip for minutes, and 150 gathered.
3. A link's queue was never forgotten, since a link that looks slow is not probed.

## What each change gains

All are single simulated runs of `field` with modelled links, aged 900 s, in ms. The first table is the study's, on seed 1.

| By itself | p99 |
|---|---|
| Nothing | 247 |
| No bar, and the same price | 85 |
| Flat terms of 30 s | 59 |
| No exclusions at all | 52 |
| No bar, and one shared price | 53 |
| An oracle bars just the corrupt | 56 |

Late in such a run the mean second's p99 was 73 with the shared price alone, 60 once suspects shared one too, and 67 once queues and claimed delays faded instead.
Flat terms would make 0.8 GB of evidence a day. But the shared price alone dilutes every conviction: a culprit among 300 framed relays kept 78% of the stream.
So I tried ways to keep a fresh one dear, on the workloads' seed 11, for 80 s. `nursery+ghost` frames the relays that carry the stream.

| Which convictions have the full price for 30 s | `field` | `nursery+ghost` |
|---|---|---|
| Before: all, for the whole term, with the bars | 408 | 1,302 |
| None, and old ones cost nothing either | | 489 |
| None | 53 | 618 |
| Those that start a term | | 393 |
| **Those, and in a term a record that is false by itself** | 57 (200 s) | 753 |
| Those that start a term, and in a term any against a suspected dropper | | 2,041 |
| All | 62 | 2,720 |
| All, but for 10 s | 60 | 1,102 |

**My first guess, that every conviction should renew the price, gave the gang a new weapon.** Doubling terms let it frame each key only a few times, and renewals had no such limit.
Nine in ten convictions are of two statements that clash, which any relay on the report's way can forge with a stolen key. A record comes by a path that the sender chooses. The gang can still
rewrite one there, but not at will. The figures from 393 to 753 are too close for single runs to rank.

| The price of suspects, over 200 s | `field`: median / p99 | A dropper's load over an honest relay's |
|---|---|---|
| Always in full | 51 / 65 | 0.45 |
| Shared, and in full for 7.5 s after a drop | 46 / 55 | 0.55 to 0.7 |
| **Shared, and in full for 7.5 s for each drop so far** | 47 / 57 | 0.64 |

The last column is of a siege after a day, in which three quarters of the ends' spared neighbours drop 1 packet in 2,000, so the stream cannot do without them. Before any ageing it was 0.49.
They lost 33 to 42 packets in all, whatever the rule. So this does not show that the last rule is better. I kept it because a gang cannot hide a steady dropper from it by making many suspects.
Where there is another path, a dropper of 1 in 2,000 carries 0 to 1.3% of the stream after a day (`aged.rs`).

## On real processes

`bench/soak field`, in turn with 2c3666fd, on 32 quiet cores and without link-time optimisation. The status was read each second. No run broke a promise.

| Seed | Seconds | Median / p99 before | After | Seconds with a status of 0, before | After |
|---|---|---|---|---|---|
| 86101 | 300 | 74 / 281 | 63 / 111 | 7 of 296 | 296 of 296 |
| 86102 | 300 | 79 / 321 | 66 / 126 | 2 of 296 | 294 of 296 |
| 86103 | 300 before, 820 after | 77 / 229 | 67 / 127 | 5 of 296 | 812 of 815 |

The five other seconds showed `one_copy`, as two did before. Eight disjoint paths were counted throughout. In the fifth minute the usual 10 s had a p99 of 218-261 before, and 90-96 after. From then on it stayed
between 88 and 109. The 300 s took 4,914 and 5,043 s of CPU, against 5,251 and 5,422. **The target of 110 ms is missed,** and 30 minutes were not played. The study's patches had 58 / 118 over 14 minutes,
on another seed and machine, so keeping fresh convictions dear may cost some milliseconds, as it does in the simulator.

**Memory had not levelled off after 14 minutes.** All nodes together gained 580 MiB in the second minute, 130 in the fifth, and about 60 in each of the last four. The sender went from 143 to 181 MiB, and the largest relay from 21 to 24.
I looked for a leak in a mesh of 30 relays, where each is busy far more often, and found none. A relay's live heap was 3.0, 3.7 and 3.6 MiB after two, four and six minutes. What two of them had gained was
mostly remembered packets and kept reports, whose tables have bounds. So my reading is that those tables fill slowly where each relay is seldom used, and that the allocator keeps each one's peak.
Calling `malloc_trim` freed about 1 MiB a relay each time, and the relays were as large as the others again two minutes later, so I left it out. Only hours at full size can show the bound.

## Two fault tests that failed on the way

- **Fading a link's smoothed round trip** also shortened its deadlines, and the router then did not get crowded machines back from a fallback mode. That test passed without the fading. Now only the
  price fades, until the link is measured again.
- **With the true terms, a path of 12 s had gaps of 31 to 33 s.** Exclusions only changed the draw. [The cause](bugs/a-stall-outlasts-floodings-turn.md) was in the turns.

## The status

- [`evidence_uncopied`](bugs/evidence-uncopied-never-clears.md) now means that a listed case has not crossed, and a case is listed once it has, or after 15 s.
- `few_paths` counted no path over an excluded relay, and so would have warned for ever. The checks of relays kept off them too, and so would have missed a provider that went down.
  Both now leave out only the relays that the router really avoids for a conviction.

## What is left

- The p99 and the memory, as above. Under `nursery+ghost` the p99 is still some hundreds of milliseconds, as it is with no exclusions at all.
- In the first minutes each framing starts a term, and so still costs an honest relay the full price for 30 s, as it did before.
- During its term, a relay that denies its intake is avoided as a suspect, at a sixth of a conviction's price. Nothing tells its evidence from a forgery.
- A group's members keep every case's id in memory, which is some 600 more each day under this attack.
