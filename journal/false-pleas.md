# Checking a dropper's story

**Since then** each drop has [an accused and witnesses](accused-and-witnesses.md), which mended what is left open below.

**In short.** Two droppers of 1 packet in 2,000 [hid where links flap](bugs/g7-choosing-dropper.md). In the small siege `sidestep` is now named on all eight seeds and `prowl` on most, from reports that came back anyway.
**Inside `corvane` with real processes the name tells little,** before and after: an honest neighbour of the sender is shown as avoided nearly as much as a dropper.

## The problem

`prowl` loses the first packet for an idle link, and says that the link was down. `sidestep` says that it took a detour to an accomplice, whose link was down.
A loss counted only on a link that had delivered before and after it. So I logged each loss, with who had really caused it, and looked for what an honest relay does and these do not.

- **It sends a hint** as soon as a packet waits for a link that is down. In 16 runs some 4,600 packets of data were lost for good with no dropper's doing, and none pleaded an outage of a planned exit without one. Of the two droppers' 56, 49 did.
- **It offers the packet again** when the link returns. So a link need not have worked before the packet left, but only before its report.
- **It leaves its planned exit for a stall anywhere on the planned way,** since heights travel upstream. The earlier try looked at the first link alone, and so named an honest relay.

The log also showed that 156 of the 188 drops that no dropper had picked were packets that had arrived, as later acknowledgements said. Those no longer count.

## Options

Seconds of 30 for which the dropper was named, simulated, on seeds 1 to 8. The tests ask for 10. Each row builds on the last; the rules were not measured singly.

| | `prowl` | `sidestep` |
|---|---|---|
| before | 0 0 0 1 1 1 2 0 | 0 on all |
| charge the link for a false plea (f8bc2196) | 0 0 0 9 1 4 0 0 | 30 29 21 25 30 30 30 30 |
| charge the giver and all relays before it | 20 30 7 8 13 5 30 27 | 11 26 22 6 18 25 29 30 |
| clear those if the links worked, and expect a quarter as many accidents | 20 30 7 16 14 14 30 30 | 11 30 25 22 30 30 30 30 |
| **count a false plea even if a repair delivered the packet** | 15 on seed 3 | |
| for comparison, an even dropper before | 30 30 11 4 22 30 30 20 | |

After later changes to the router's pacing, and with the narrower rule for detours below, `prowl` had 0, 0 and 9 on seeds 1, 4 and 6. So its test is still expected to fail. Those seeds were not traced.
It loses only three or four packets in a run, and one that meets a real outage is excused.

Counting a burst of false pleas once let `spree` hide again: it was named for 4 s of 180. Bursts now count as they do on a link.

**Wrong guess.** I took the missing count for the only cause. But a link is often idle because it leads to a known dropper, and that one then explained all of `prowl`'s losses.
So the taker must not answer for a false plea, and must not be able to bring one about. A timeout therefore says whether the packet still waited, by a reserved round trip. No frame is added, and no layout changes.

**Hints can be swallowed.** Any relay on the way back can make a real outage look unannounced. So each charge is against a set of relays that should hold a corrupt one, and belief propagation shares it out as for a link.
Smaller weights for those upstream were rejected on paper: they multiply, so one swallower could in the end have its victim alone suspected.

**Detours.** At first a needless one counted for any drop further on. In `corvane` that charged honest relays three times in 10 s. It now counts only if it leads straight to a false plea.

In the fourth row's runs none of 174 false outages, and 1 of 20 needless detours, were charged to honest relays alone. The older rule did that with 28 of 911 drops.
The nine honest relays were named for 4% of the time. None of this is evidence, and it excludes nobody.

## Inside `corvane`

The sender's busiest honest neighbour did not get to its first drop in a minute of a light stream. So the sender is left with few neighbours.
With real processes it had five: three droppers and two honest. The table has the share of 90 s for which each was shown as avoided, at 14,000 messages a second, under the audit, which found no violation.

| | even | `prowl` | `sidestep` | honest | median and p99, ms |
|---|---|---|---|---|---|
| before | 98% | 86% | 67% | 80%, 76% | 71, 152 |
| the fourth row | 92% | 94% | 84% | 93%, 90% | 84, 248 |

These are single runs on a crowded machine, so neither the longer waits nor the honest relays' larger share is shown to be the change's, or cleared of that.

In the simulator, with three neighbours, the dropper is the first to be named for 5 s on end on three seeds of three, which is now a test.
With the fourth row and the earlier pacing it failed on seed 1: an honest neighbour was named after five drops by three of its corrupt takers, all under the older rule. The likely cause is that it is their common end, and that the prior takes 11% of relays for droppers where two thirds are corrupt.
A prior that is learnt from the mesh was not tried.
