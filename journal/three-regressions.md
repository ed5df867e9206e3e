# Three regressions that came with the new router

[The router that trusts only load](runs-and-shadows.md) did worse than the old one in three places, and [no cause was known](changed-tests/counted-misses.md#regressions).
None of the causes that were found lies in its trust. All figures are simulated, with modelled links.

## A path of 12 s paused for 34 s

The sender's trace showed the old router flooding at the start of its turn, and the new one waiting for the answer to a single packet. **A pause is counted twice.** Another layer's turn
is taken off the silence once as a lull, and again as time that the endpoint has not run. So the stall before that turn is forgotten, and no flood is due.

But the old router missed too, since the gap was left to its luck. The modes bound a stall by two credits, 8 and 16 s, and took it that flooding ends by delivering. With a lent acknowledgement it
ends with 10 s of silence. **Such a turn now counts as slow, so only one other layer follows it.**

| | A gap of over 30 s | The longest | Gets its share |
|---|---|---|---|
| Before, as recorded | 21 of 48 | 35 s | 10 of 48 |
| A pause counts once | At most 1 of 12 | 30 s | 1 of 12 |
| A turn of flooding that ends in debt is slow | 0 of 12 | 27 s | 2 of 12 |
| Both, with the rejected changes below | 0 of 24 | 28 s | 1 of 24 |
| **One that ends in silence is slow** | 1 of 48 | 35 s, and else 28 | 4 of 48 |

The debt also gave the router more time where flooding delivered out of order, which a test forbids. The share is still an expected failure, and is back at the old router's rate. One seed beyond the test's 24 still has the long gap: seed 48, whose turns alternate as they should and whose receipts pause for at most 26 s. Why its output pauses for longer was not traced.

**The pause is still counted twice.** [The mend](patches/pause-counted-once.patch) draws every run with turns anew, and has not passed all tests by itself. It may also cost some of the share.
It would matter where the router once carried ten times what the others do, since the new rule does not apply there and the router keeps its 22 s. With a healthy first 10 s, no gap passed 27 s on 8 seeds without either mend.

## The search backed off too little

A log of the floods' answers showed them locked to the relays' rhythm. A flood waits until the neighbours answer pings again. Relays that stand still for 0.4 s in 0.5 do that just as they wake, so the flood left
then and was answered in 6 ms. That undid the cut which the flood before had just brought. Or there was no cut, since a new packet's answer had overtaken that of the late flood.

| | Misses on seeds 1 to 16 | Median trials |
|---|---|---|
| Before | 4 | 716 |
| A flood that has waited for the pings waits another 1.5 round trips (rejected) | 0 | 483 |
| That, only if the last was answered (rejected) | 0 | 545 |
| **A late flood cuts whatever has overtaken it, and one that left before a cut does not undo it** | 0 | 473 |

The first also delayed the flood that ends a true outage, by 68 ms or more in a small siege, where the dropper `sidestep` then went unnamed on one seed of eight. The last moves no flood unless one was late.
Its two halves were not measured singly. Why the new router fell into that rhythm more often was not traced.

## `needle` found its path 1.5 s later

The path is found by a flood, and 600 relays can afford one in 1.55 s. The fourth dialled 32 links of each relay and kept off doubted ones. Either could make it miss.

| | Seeds of 16 that needed a fifth flood |
|---|---|
| c8e918b0 | 3 |
| Before | 9 |
| It keeps off relays by their doubt alone | 7 |
| It keeps off none while floods go unanswered | 5 |
| It dials all links | 7 |
| **It dials all links, and keeps off nothing** | 0, and none of 16 more |

The stream is then 2.1 to 2.5 s behind, against 3.6 to 3.9. The rule holds only where floods are too dear to follow each other soon. A wrong guess: the new doubts were thought to bar honest relays more often.
On the one seed that was looked at, they were no higher than the old ones.

## What is not mended

The p99s of `turncoat`, `drip`, `bait` and `leak`, and the start among gangs, are [as they were](runs-and-shadows.md#what-stands-in-the-way). Eight seconds of `field` with `--machines host32` cost
a CPU-minute, and runs differ twofold, so ranking a few changes on several meshes takes hours of CPU. None was tried.

Three tests of a few seeds changed their verdict with the rejected changes, probably by the draw: that of `sidestep`, `the_narrowest_lines_are_used_over_the_real_transports` (shares of 0.18 to 0.48 among the variants, and it needs a third),
and the expected failure `a_narrow_line_that_is_not_stated_is_used` (gaps of 27 or 35 s). The next change to the router may meet them again.
