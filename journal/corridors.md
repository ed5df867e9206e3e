# Corridors: the second fast router

**In short.** The first router had some 40 mechanisms round two shared structs, and off the mesh that it was tuned on its waits ran to seconds.
It was replaced by a port of the model `copies`: the sender plans a path with detours, relays slide by height and repair, and one report comes back
for each packet. With real processes, the main attack's p99 is **1 to 8 ms worse,** for a sixth less bandwidth and a tenth less CPU, and the top rate is a quarter lower. On lossy links the wait is a third of what it was. On drawn meshes it meets about twice as many
targets, which is **still short of the goal and of the model.** Sliding saves bandwidth, and the backlog in the heights is worth almost nothing.

The old router's last commit is **ed053ef**. Commit **49a6f85** has the switches that the comparisons below used, as the variables `WITHOUT` and `KNOBS`.
Figures here are the simulator's, on the seeds that the router was developed with. [The benchmarks](earlier-benchmarks.md#the-fast-router) have new seeds, and real processes.

## The problem

| simulated | the first router | this one |
|---|---|---|
| `calm`, p99 | 27 ms | 27 ms |
| `corvane`, p99 and crossings | 37 to 39 ms, 19 | 37 to 43 ms, 14 |
| `field`, p99 | 520 ms | 130 to 420 ms |
| `field --peace`, p99 | 230 ms | 42 to 51 ms |
| `corvane --attack groom`, p99 | 4,530 ms | 38 ms |
| drawn meshes that meet their targets | about 32% | about 70% |

The model of a lost TCP segment was [corrected](tcp-loss-model.md) on the way, so the rows with loss are only roughly comparable.

There were two models to start from. `coded` hides TCP's stalls better, and `copies` stood up better to attack and needs no erasure code. Only `copies` was ported.

## What each part is worth

`corvane` on seeds 1 to 6, with one part switched off at a time.

| | p99, ms | crossings |
|---|---|---|
| all parts | 40 / 42 / 45 / 42 / 41 / 42 | 12.8 |
| backlog left out of the heights | 43 / 49 / 43 / 40 / 44 / 43 | 13.1 |
| no hints of a stall to the sender | 44 / 43 / 45 / 43 / 43 / 41 | 13.3 |
| no repairs by relays | 43 / 44 / 44 / 42 / 44 / 42 | 14.0 |
| no detours: the sender plans alone | 45 / 43 / 43 / 44 / 47 / 47 | 16.1 |

The wait hardly moves, because the sender answers more loss with more copies. So what sliding buys shows as bandwidth. The backlog's 2 ms are within the noise, and it stays because
the gradient protocol was asked for. Floods outside a stall, and a flood's path as a hint to the search, showed no worth and were removed. After this table the price of risk and the
target for copies were changed, which bought about 3 ms for 1.5 crossings.

## What the model did not have

The port did not work as well as the model at first, and most of the time went on things that the model leaves out.

**Dials.** A link's first packet waits for a handshake, so the first time that is measured is replaced by the second. And 600 relays on two cores need 6 s for all their dials. A flood
that made them dial also made them late, which looked like a stall, which brought the next flood.

| tried, on a lone path with two cores | among throttles | among sinkholes |
|---|---|---|
| 2, 8 and then 32 dials for each flood of a stall | the stream collapsed again and again | a gap of 6 s |
| a flood waits until the sender's own pings meet no queue | the same | |
| dials and trials shrink while those pings queue (`effort`) | the full rate | the floods never widened: 6 s |
| floods widen while unanswered, and otherwise dial two | collapses | 1.4 to 2.9 s |
| both, and probes and packets are fewer too: **kept** | the full rate on four seeds | 1.3 to 2.5 s on eight |

When sinkholes passed empty floods again, every flood was answered and none widened. So once one has been answered in a stall, the next carry data. The gauge also cut a line that had passed next to nothing, and without that cut the gap among sinkholes is under 3 s on 30 seeds of 30, for 24. Among throttles, 4 seeds of 30 still have a second below 80% near the end of the run.

**Links of 0.2 Mbit/s.** The sender hoped for a twentieth of the offered rate whatever happened, which was a hundred times the link. Hope now ends where most packets meet a queue.
My first mend also lowered the floor of the rate, and starved slow streams that had no queue at all. Trials in bursts closed the second path's links for good. Allowing one trial for each
untried link cured that, and cut the search on `needle` to a third. Now only whole packets are held to it.

**Both ways on such a link** is not mended. A checkpoint's first burst fills the link, connections are given up, and handshakes, floods and the other end's empty packets keep it full. Redials, floods and empty packets now
slow down behind a queue, a turn begins slowly, an end that is receiving data expects no other news, and the standing queue is shorter. With all but the last, the fast router kept its turn on 2 seeds of 8, and with the shorter queue on 10 of 12. **So only that one has shown its worth,** and the others should each be switched off and measured.
The one about news also lets corrupt relays put off an end's turn, by doling out the far end's data, which step 5 of the proof does not allow for.
But the guarantee [closes links of 0.2 Mbit/s](guarantee-limits.md#long-lossy-links) on 5 of those 12 seeds, as it did before. `a_checkpoint_that_takes_minutes_reaches_an_empty_sender` went from red to green and back several times on the way, and
**its passing shows little.**

**One large batch** was taken for a lasting demand of 6 Gbit/s. With real processes and links of 0.2 Mbit/s, the links then kept failing for over 20 s in 5 runs of 12. The demand is now at most twice the rate
at which the waiting data came, and with four times that rate all of 12 runs recovered at once. The factor was **chosen by the tests:** with four, `narrowing` had a gap of 16.6 s against 15, and with one, `among_scapegoats_with_every_key` had one of 3 s. So both pass with little to spare.

**The top rate** is not mended either. The budget of frames is there to make packets larger, and it also held the largest to 2,830 a second. Without that cap a busy machine saved 385,000 to 425,000 messages a second, for 363,000.
I took that for the cause, but the quiet machine saved 290,000 both before and after. The line's gauge also reads a busy endpoint as a full line, and cuts the rate for seconds. That is the next suspect, and then the links' windows.

## What the gang taught

The search believes no reputation, but it used the links' times and windows, and [the gang writes those](attacking-the-router.md).

| what happened | the mend |
|---|---|
| Under `warp`, late acknowledgements set the links' times: p99 765 ms | Only one that is on time measures a link |
| Forged times in failures made the sender's own links look full. More than half of the search's draws were thrown away | The search goes round a full link. `scapegoat` on `needle` went from none in 10 s to 93% from 9 s on |
| Times that do not nest gave one link a whole path's time, and with it the usual link | They set no base. `inflate+gate+scapegoat` on `needle` went from a median of 26 to 75% or more, on four seeds |
| While nothing was saved, nothing was offered, so a packet's time on the wire and the RTT grew to seconds | That time is reckoned from the demand |
| `slander` used up each allowance and so earned a longer one: 3 to 13 s with stolen keys | A queue adds half an RTT at most, and a slow delivery clears nobody: 0.3 to 0.4 s, now and then 2 |
| `leak+ghost` with stolen keys served a share of everything, and the sender slowed down to it: 13 s | Losses without queues raise the rate: 0.8 s. Vouching for relays, clearing them packet by packet and higher odds of forgery all failed |
| `alibi` pleaded an outage for one packet in 400, and was never named | An outage that spares a later packet is not believed |

## Changes that did nothing

On 120 drawn meshes, two runs of nearly the same code differ by about three met draws. None of these left that range: a window of three round trips for two; three times the budget for floods; floods
that widen although they are answered; a search that starts slowly; a search that yields only to paths without loss; links that only double the time that they claim; and windows set by deliveries alone.
About 25 of the draws fail under all of them, so tuning will not mend those.

## What is left

- **The wait on `corvane`, `hunter` and `dense`** with real processes, which the simulator does not show. On `dense` the router sends single copies, and that is the first thing to look at.
- **A thief with 4 MB of hoarded packets** fills a relay's room for a link, so the true giver's packet is discarded. The first router kept them apart.
- **Long paths at low rates.** With 15 to 20 links, round trips of 300 ms and links of a few Mbit/s, headers, detours and copies are most of what is sent. The window also counts a round trip without queues, and the stream stays just short of its rate.
- **Moving paths.** A gang that passes floods answers them first, so they find nothing new. After 10 s the guarantee takes over, and it does not follow a path that moves.
- **`molasses`** keeps the fast router off `needle`'s path until the guarantee takes over.
- **Size.** The two layers have 3,900 lines of policy without comments and 185 named constants, for an aim of 2,800 and 120. The relays' side has 1,200 more. `budget.rs` holds too many questions, and still has bare factors. The mesh crate went from 12,700 lines to 10,000.
- **A flood is charged for the whole mesh.** With 20,000 relays the first leaves after 48 s of stall, so only probes and the search work there.
- Four takers that never drain can leave a relay no room for the largest packets, and a neighbour can race a flood's acknowledgement with a spoilt one.
