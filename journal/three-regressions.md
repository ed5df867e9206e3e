# Three regressions that came with the new router

[The router that trusts only load](runs-and-shadows.md) did worse than the old one in three places, and [no cause was known](changed-tests/counted-misses.md#regressions).
None of the causes lay in its trust. All figures are simulated, with modelled links.

## A path of 12 s paused for 34 s

The sender's trace showed the old router flooding at the start of its turn, and the new one waiting for the answer to a single packet. **A pause was counted twice.** Another layer's turn
was taken off the silence once as a lull, and again as time that the endpoint had not run. So the stall before that turn was forgotten, and no flood was due.

That left the gap to the router's luck, and the old one missed too. The modes bound a stall by two credits, 8 and 16 s, and took it that flooding ends by delivering. With a lent acknowledgement it
ends with 10 s of silence. Such a turn now counts as slow, so only one other layer follows it.

| | A gap of over 30 s | The longest | Gets its share |
|---|---|---|---|
| Before, as recorded | 21 of 48 | 35 s | 10 of 48 |
| A pause counts once | at most 1 of 12 | 30 s | 1 of 12 |
| Flooding that ends in a stall is slow | 0 of 12 | 27 s | 2 of 12 |
| Both | TWELVE |

The share is still an expected failure. The third row judged the stall by the turn's debt. That also gave the router more time where flooding delivered out of order, which a test forbids, so the silence decides.

**Not mended by the second rule:** where the router once carried ten times what the others do, it keeps its 22 s after such a turn. With a healthy first 10 s, no gap passed 27 s on 8 seeds, before or after.

## The search backed off too little

A log of each flood's answer showed them locked to the relays' rhythm. A flood waits until the neighbours answer pings again. Relays that stand still for 0.4 s in 0.5 do that just as they wake, so the flood left
then, was answered in 6 ms and undid a cut. The next was held until they woke again. Now such a flood waits another 1.5 round trips, in which data is answered and makes it needless.

Of seeds 1 to 16, 4 missed before and none does. The medians went from 4 floods and 716 trials to 4 and 483. Why the new router fell into that rhythm more often was not traced.

## `needle` found its path 1.5 s later

The path is found by a flood, and 600 relays can afford one in 1.55 s. The fourth dialled 32 links of each relay and kept off doubted ones. Either could make it miss.

| | Seeds of 16 that needed a fifth flood |
|---|---|
| c8e918b0 | 3 |
| Before | 9 |
| It keeps off relays by their doubt alone | 7 |
| It keeps off none while floods go unanswered | 5 |
| It dials all links | 7 |
| It dials all links, and the first that does so keeps off none | **0**, and NEEDLE |

The stream is then 2.1 to 2.5 s behind, against 3.6 to 3.9. A wrong guess: the new doubts were thought to bar honest relays more often. On the one seed that was looked at, they were no higher than the old ones.

## What is not mended

The p99s of `turncoat`, `drip`, `bait` and `leak`, and the start among gangs, are [as they were](runs-and-shadows.md#what-stands-in-the-way). Eight seconds of `field` with `--machines host32` cost
a CPU-minute, and runs differ twofold, so ranking one change on several meshes takes hours of CPU. None was tried.

All 28 cases of the progress script held on a new seed before these changes.PROGRESS
