# The trickle on crowded cores

**In short.** Every limit of the fast router follows the rate that it acknowledges, with a gain of 2 or 2.5. Where nodes were woken late, four of them lost more than that gain, and the rate wound itself down to its floor.
Another fault worked the other way: a backlog overflowed the relays, and the losses were answered with more. All are mended. Figures are one run each, on a machine that others kept busy.

## How it was found

It had been seen since 5d7c667, but only in large runs. I printed, twice a second, which gate was closed whenever the router woke. Twelve relays on two cores beside twelve busy loops then showed it in seconds:
2 MB/s of 5, in packets of 5 KB, with no loss and **no gate closed.** But the router woke only 100 times a second, and sent two packets each time. The simulator shows the same with `--machines host2 --other-cores 8`, at 0.1 MB/s.

My first guess had been the gauge, and the second a turn given to a slower layer. `--jitter-us 3000` does not show it, since the gain covers waits of 3 ms.

## The causes

| limit | what it lost | now |
|---|---|---|
| The pace | Its bucket kept 1 or 2 ms, or a sixteenth of an RTT. Woken every 10 ms, a gain of 2.5 was one of 0.5 | All that was overslept is made up, in larger packets |
| The meters | Answers were added, and then faded for the whole time since the last wake-up. With an RTT of 5 ms and a sleep of 20, 2% of them counted | They fade from when they came |
| The RTT, and so the window and the deadlines | It learnt of waits only from probes between two relays, in steps of 0.2%, and never with one relay on the path | It also counts the silence between bunches of answers |
| The gauges | Pongs lay unread while the endpoint itself slept, which passed for a full line. The three gauges then cut in turn, and each spoilt the others' trials | A queue has to exceed three times the endpoint's own lateness |

| | before | the first three | all four |
|---|---|---|---|
| 12 relays, `host2` and 8 other cores: MB/s from a backlog, simulated | 0.1 | 4 to 5 | 9 to 16 |
| the same with links of 3 ms, and 4 other cores | | 1.3 | 12 to 23 |
| 12 relays beside 12 busy loops, real | 2, and never caught up | | caught up in 3 s |
| each process runs 4 ms and then stands for up to 500: messages a second of 2,000, real | 150 to 450 | | 2,000 |

The first three were not measured apart.

**Why a gang cannot use it.** Three of the rules read only the endpoint's own clock. The silence between answers is also bounded by the mean delay of each block's *first* answer, so the gang has to hold up all paths in use, which their prices end.
A full link does not pass for a stall, since it spaces packets evenly: the measure is the silences' variance over their mean.

**That was not enough.** Scapegoats that took nine tenths of the data on narrow links made silences too. Packets grew from 5 to 47 KB, swamped the honest links, and left 27% of the path.
So silences now count for less as more is lost, and for nothing at three quarters. That seed then had 39%, and two others 53%.

**One more way to wind down** showed after a pause of the sender. Any burst of 2 MB started the router over from one packet, also while it was working off the last. Now only the first does.

## Overload lowered the rate

With those mended, `corvane --attack scapegoat` still did not get over a pause of 15 s. The window grew to 70 MB, where a relay holds 4 MiB for a link. At 400 MB/s that overflows in 10 ms, before any queue shows.
A loss without a queue counted as theft, so up to four times as much was sent, 50 to 90% was lost, and the honest relays were blamed.

| real, 16 cores | MB/s from the backlog | normal after |
|---|---|---|
| as it was | 35, in bursts | not within 17 s |
| a congestion window that losses shrink, down to what the full stream needs | 140 | 12 s |

At first that window bound always. In the simulator it then held back parity among scapegoats with every key, so it now binds only behind a backlog.

A link's own window had the same fault on a long, wide path: one packet without a queue could raise it from 7 to 20 MB. Beyond a relay's buffer it now grows by a quarter in a round trip, and allows 1 MiB of queue.
The search also rests while the full stream gets through, since its dials took most of the cores on `ceiling`.

## Bytes that counted twice

Hoarders deliver after the deadline. Such data counted as lost, which raises the rate up to fourfold, and also as delivered. So 4 MB were sent at a link of 1 MB/s. Now only timely deliveries are scaled up.
And the search slowed down once a quarter of the offered rate was acknowledged, even if that was all copies. It now goes by new bytes.

`so_it_does_among_hoarders` saved 0.5 Mbit/s, 2.4 with the first change, and passes its 4 with both. The eleven other seeds had 5.1 to 27 with the first. The refill on a path that has become long has passed since the changes above.

## An end that was away

After 10 s of silence the sender turns to the ladder, and after 26 to spreading. In a siege those need many seconds to find the receiver again, and spreading then keeps its turn for 10 more.

| option | |
|---|---|
| Believe the reports that every last link is down | The gang writes those |
| Let the router go on probing in the others' turns | The proof needs the links to itself |
| Flood now and then | A flood among 600 relays takes seconds of CPU, so one in 1.6 s is the most |
| Let the far end speak whenever it first hears a beacon | It would under every attack too, and cost the ladder its first turn |
| **Let it speak only when its own clock shows a pause, or after its start** | Built. Relays cannot forge that |

Among scapegoats the router then still needed seconds, since the relays that had carried the stream had taken the blame for the pause. It now keeps the summary that a group's next leader would get as a stall begins, and goes back to that.
It does the same after a pause of its own.
Going on at the usual rate, and not from one packet, did not help at first with real processes: seven floods in three seconds took all 16 cores, and so kept up the stall that called for them. The pause had been saved up as their budget.

## A refill on a link that narrows

Live messages waited up to 5.6 s there, where their test allows 5. Bulk is recalled after three slow looks, and a look that found nothing delivered, as while the connection is replaced, began the count anew. It no longer does, and eight seeds waited 3.5 to 4.6 s. **That margin was too thin:** after later changes to the stream and the rate limits, one seed waits 6.1 s.

## What is left

- After the receiver's return, two beacons and a flood cross all 19,000 links. Where 600 relays share 16 cores, that takes most of two seconds.
- On `field`, a backlog keeps 10 to 15 MB under way where 7 would fill the line, and a quarter of the packets are sent again. The simulator, with ample cores, drains at three quarters of the line.
- After a pause of a minute the receiver came back in a turn of the router's own, which heeded no notice, and took 8 s to get going. It now does, which has only been simulated.
- A mesh that was cut is not an end that was away. If it heals in spreading's turn, that still lasts 10 s.
