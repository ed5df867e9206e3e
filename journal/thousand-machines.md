# Toward a thousand machines

[The latest runs](#on-500-machines) had up to 200,000 relays. The earlier ones come first.

**In short.** The aim was 20,000 relays on 100 machines of one core, at the full rate with a p99 within 150 ms, and then ten times that. **It was missed, so 1,000 machines were not run.**
The relays that flood their neighbours take over half of each core before any message is sent, and the stream then gets half of its rate. Without them the full rate holds, with a p99 of 224 ms.
Cutting off a fifth of the machines costs under a second. Losing the 42 that carry the stream leaves just over a quarter of the rate. No run lost, repeated or reordered a message.

The *job* is what `scree-lab draw` writes: two thirds of the relays corrupt, every link flapping, a hunter, and 40,000 messages a second. One corrupt relay in 18 is a *flooder*.
*Without flooders,* those relays are still corrupt, but drop only one packet in a million:

    scree-lab draw --machines 100 --seed 80201 --seconds 40 --out job
    sed -i '/"do":"shape"/d' job/faults.jsonl       # the network's own delay, on real machines only
    sed -i 's/"kind":"flood"/"kind":"drop"/; s/"mbit_s":1.0/"one_in":1000000/' job/faults.jsonl

The machines were shared virtual ones, whose traffic goes through tunnels on their own cores at an **MTU of 60,000**. A round trip between two takes 2 to 3 ms, and their speeds differ up to twofold.
The sender had 6 or 8 cores, and the receiver and the load 4 or 6 each. Only 5ae2a426 was a full release build. The others had no link-time optimisation. Every figure is one run. All runs together took 78 core-hours.

## The result on 100 machines

8a6ed504, with default settings and every message checked. The load began about 45 s after the relays, and its first 10 s are left out.

| job | seed, s | saved a second | p50, ms | p99, ms | longest gap, s |
|---|---|---|---|---|---|
| without flooders | 80201, 40 | 40,028 | 55 | **224** | 0.14 |
| as drawn | 80202, 25 | **19,216** | 9,658 | 16,409 | 0.62 |
| without flooders, with the faults below | 80203, 100 | **22,559** | 14,877 | 53,412 | **1.54** |

- **Before the faults,** the last run was worse than the first: a usual second had a median of 100 ms and a p99 of 200.
- **A fifth of the machines were cut off** from 21 to 33 s. The stream kept its rate on average, and no second had a p99 over 0.91 s.
- **At 46 s, every machine that had sent over 30 Mbit/s in the last 0.2 s froze.** That was 42 machines, with 87% of the traffic. They were destroyed one by one from 75 s on.
  The stream fell to about 11,000 a second, and stayed there until the attack ended. Then the 58 machines carried up to 195,000 a second.
- The last 6,465 messages of that backlog took 11 s, in steps of about 256. It looks like one producer's connection backing off, but I did not trace it.

An honest relay took up to 16.3 MiB in the first run and 20.6 in the last, with the lab's wire. A relay host used a fifth of its 4 GiB.
One rule changed afterwards ([see below](#spreading-costs-paths)), and the final code has not run on these machines.

## The questions, each written before its runs

1. The simulator has this mesh collapse from the first second. Is that so on real machines, and what takes their cores? One host has neither the cores for 20,000 processes under attack, nor the tunnels and stolen time.
2. How much of the collapse is the relays' first calls to each other, and which of the router's rules holds the stream down? The simulated stalls are fitted to other machines, so they cannot rank these.
3. Without flooders, does more patience or a steadier working set bring the p99 within 150 ms?
4. Does a price on each link's load do as well as a hard limit, and does either prevent the collapse among flooders?
5. Does the result hold 150 ms over a whole run, and survive a cut and the loss of its paths' machines without a gap of a second?

## What takes the cores

| the median relay host | busy |
|---|---|
| idle | 8% |
| in the first 46 s, while each relay calls each neighbour once about the membership log | 34% |
| the full stream, without flooders | 29% |
| flooders, and 100 messages a second | **63%** |

Of those 63 points, the seven flooders' own processes take about 19, the tunnel 19, their victims 12 and the kernel's memory monitor 6. The slowest tenth of the machines are 74 to 80% busy and lose up to a fifth to other tenants.
There a hop takes 100 ms at p99 with no load at all. Nobody has dialled these flooders, so they can send only pings, in bursts of some hundreds, and each is answered.
The [first router](many-machines.md) held this job with a p99 of 94 ms, but on two cores a machine and over TCP. I did not run two cores, so **whether the present router is worse there is not known.**

| as drawn, seed 80101 | saved a second |
|---|---|
| 5ae2a426, 30 s, with a p99 of 30 s and a gap of 1.55 s | 5,014 |
| that, held to TCP, 20 s | 14,002 |
| without the membership calls, as are all rows and tables below | 13,300 |
| that, with a wider window, parity during a backlog and more patience | 6,300 |
| that, dealt over twelve lanes | 5,100 |
| the wider window, at most 700 KB on a link, and less search | 8,000 |

## What was tried without flooders

Seed 80101, for 16 to 25 s, with only the live stream checked. Every run kept the full rate. The figures are over single seconds from the sixth on, so a whole run's p99 is higher than its usual second's.
Commits 34728895 and 7839287a have the switches. Each set is other machines, so compare only within one.

| set | change | usual p50, ms | usual p99 | worst p99 |
|---|---|---|---|---|
| 1 | none | 87 | 188 | 402 |
| 2 | a congestion window that follows the real round trip, and a redraw only every second | 101 | 233 | 377 |
| | that, with 10 ms more before a link is down, 40 before a timeout, and twice the loss borne | 139 | 321 | 513 |
| | the second row, dealt over ten lanes | 157 | 373 | 676 |
| | the second row, with more probes, and parity during a backlog | 196 | 336 | 679 |
| | the second row, held to TCP | 131 | 325 | 487 |
| | the old window, and at most two bytes sent for one | 61 | 141 | 298 |
| | **the old window, and at most 1 MB under way on a link** | 60 | 138 | 192 |
| | both limits, with smaller packets and two other changes | 58 | 147 | 220 |
| 3 | the wider window, twice (I had copied the wrong build) | 114 / 83 | 256 / 195 | 542 / 322 |
| | that, with more probes and parity | 89 | 225 | 502 |
| | **a link is priced as full at 384 Mbit/s** | 83 | 163 | 311 |
| | at 240 | 81 | 168 | 234 |
| | at 288, without the line's gauge, and with parity during a backlog | 65 | 172 | 294 |
| | the hard limit of 1 MB | 60 | 150 | 378 |
| 4 | **that price, with cheaper redraws** | 55 | 137 | 319 |
| | parity may use a link that is priced as full | 63 | 163 | 342 |
| | more probes, and more belief in those that get part of the way | 62 | 135 | 214 |
| | the second row, with more probes and parity | 77 | 170 | 271 |

From set 2 on, lanes outlast a redraw. So do the endpoints' neighbours, except in the first two rows of set 3. The last four rows of set 3, and set 4, also have [other changes to the router](out-of-a-stall.md).

**Sending more made it worse each time.** A lane puts 100 to 300 Mbit/s on one core, which then stalls for tens of milliseconds. No steady queue shows, so the link's window never closes.
The late shards count as lost, the code widens to 1.1 Gbit/s, and more cores stall. In set 2, a shard's round trip at p99 was 394 ms with the wider window, 164 with the limit on parity, and 94 with that on each link.

I chose the price over the hard limit, although the limit was a little better. A limit of 1 MB would hold a lone path of 80 ms to 100 Mbit/s. The price applies only above 1,024 nodes.

**What is left of the tail** is a lack of known good paths. Seven probes in eight fail, because each crosses several untried links. One shard in eight then leaves with no parity, while 13% are lost.

## 200,000 relays, simulated

Without flooders, which would take the simulator five minutes for each second. `scree-sim run job --seconds 20 --machines host32` charges all work to 32 cores. The job is drawn for 30 s on seeds 80301 to 80303.
The best honest round trip is 30 to 32 ms. Every run kept 98% of the rate or more, and **none met three round trips.**

| | p50, ms | p99, ms |
|---|---|---|
| 5ae2a426 | 56 / 59 / 57 | 279 / 189 / 393 |
| 8a6ed504 | 83 / 55 | 629 / 136 |
| that, with links full at 640 Mbit/s | 56 | 144 |
| that, with no such price | 54 | 288 |
| **3fdaa507, with the price only where delays are unsteady** | 54 / 55 / 52 | 196 / 111 / 172 |
| 8a6ed504 on 1,000 machines of one core (`--machines fleet`) | 192 | 687 |

### Spreading costs paths

Among 200,000 relays, the price that helped on small machines doubled a usual second's p99, from about 65 ms to 130. Good paths are too few there to be left half used.
So it now grows with how far answers stray from their time, and is whole at 0.15 round trips. The real machines had 0.17 or more on average, so they should behave as measured.

### Drawing the working set

Without CPU, on one seed for 12 to 14 s. A p99 hangs on one or two bad seconds here, so this ranks only roughly. The rows with more loss borne also had the wider window.

| | p99, ms |
|---|---|
| as it was | 217 |
| lanes and the endpoints' neighbours outlast a redraw, as in all rows below; a redraw every second; twice the loss borne | 306 |
| twice the probes, with twice the loss borne and without | 105, 90 |
| probes keep to known links | 149 |
| **a walk's first step is the best of eight** | 56 |
| that, with twice the probes, which keep nearer to known links | 50 |

The chosen row was lucky: 8a6ed504 without CPU had seconds of 400 and 590 ms on seed 80301.
Among 3,000 relays the best of eight failed `the_receivers_last_two_neighbours...` on 3 seeds of 20, one of them the test's own. A random step failed on 1, and the old rules on 3.
So the number of choices now grows with the mesh, and is one there. Those counts hardly differ, and that test holds partly by its draw.

## A lone path among 20,000 relays

`bench/unlike lone-huge` has a path of ten relays, among sinkholes. The router of 5ae2a426 does not find it in the 7.5 s before another layer takes over. That layer delivers at about 8 s, but it wakes the whole mesh.
While the search is on, a redraw now keeps the relays that have passed a trial on, and adds all neighbours of the two that have had this least often.

| | first delivery, s | connections |
|---|---|---|
| any relay that has reported on a trial counts as reached, two seeds | 8.0, by the other layer | |
| **only one whose next relay has answered,** seeds 80311 to 80315, on `host32` | 4.1 / 4.8 / 4.0 / 4.8 / 5.8 | 285 to 326 |
| among colluders | 3.9 | 312 |
| among throttles, which pass a trickle | 0.2 | 4,668 |
| among censors | 7.9, by the other layer | 12,192 by then |

**The search does not always get there in time,** and then leaves the path to the other layer.

- Seed 80311 without CPU got five relays far and began again, because a redraw had left out a link between two of them. f14ad85e mends that: the run then takes 4.4 s, and the five above 4.0 to 6.1.
  It came too late for the release's checks, and is kept only as that commit.
- With every other relay corrupt, it stops at the sixth relay of ten (`so_it_does_if_the_path_winds_in_every_rank`). Probably the reports on so long a path come only after two redraws have dropped its links.
- A gang that forges reports can make its own relays look reached.

## What else grows with the mesh

| | among 200,000 relays | |
|---|---|---|
| a host of 200 relays | starts in 3 s and takes 0.2 GB, beside the lab's 0.1. A relay's charter has only its neighbours | bounded |
| an endpoint's start | 2.4 s of CPU and 0.5 GB, after the lab's 15 s for signing its charter | linear, and left so |
| a redraw | held the sender up for 10 ms, four times a second, at 20,000 too | it now uses a table in place of a tree, and ranks fewer links. Not timed again |
| a routine roll call | every relay would check 1,024 signatures at once, which is 14 s of a core that has 200. A round of the mesh would take 32 hours | by arithmetic. Above 4,096 nodes it now runs only on request, and still costs that much then |
| calls about the membership log | a quarter of a core for 200 relays. They end after 46 s only while the log is empty | **not bounded.** Fewer calls would delay the withdrawal of a key |
| the other two layers | their beacons wake every relay, and the second plans over all links | **not bounded,** and not run on these machines |

100 machines took about a minute and a half to start. If 1,000 take 11 minutes, they cost about 190 core-hours before the first message, and 17 for each minute after it.

**Fewer machines do worse.** Simulated without flooders, ten machines of one core save only 1,000 to 1,900 of 4,000 messages a second, at 5ae2a426 as now. Thirty hold 10,000 a second, and 6,500 with flooders.
That last case is `machines_of_one_core_keep_up_among_flooders`, which passes since [floods are shed](shedding-floods.md).

## Wrong guesses

- That the congestion window was too small. It did bind in the simulator, but a wider one only lengthened the queues.
- That more lanes would spread the load. Ten lanes shared the same few relays, as long as nothing charged for a link's load.
- That false alarms called for more patience. It delayed the real ones as well.
- That a simulated test of the busiest relay's share would guard the price on load. It passed without the price too, so a unit test has replaced it. My first test of the lone path also passed without its rule, until the path was made to wind.
- That the lone path still took 77 s, as it had at 96a3072.

## Next

Run the job as drawn on machines of two cores, beside the first router. Answer only the last ping of a burst. Have each probe try one new link, and not several.
Find why 58 machines carry only a quarter of the stream under attack: without CPU, the simulator loses 42 random machines and keeps the full rate.

## The question for a thousand

[A hundred machines](hundred-machines.md) hold the full rate in some runs, with a p99 of over a second. Do 200,000 relays on 1,000 start, find paths and keep every promise, and at what rate?
Each host then carries a tenth as much of the stream, but the sender's map is ten times as large, and most links have never been dialled. Which of those decides, and where does the time go? No smaller set can hold that many relays.

## On 500 machines

**No more than 500 machines were to be had, so 1,000 have still not run.** With 200 relays on each, as the job is drawn, they hold the full rate with a p99 of 574 ms. With twice as many on each, which makes 200,000,
they hold it only without flooders. All 1,600,000 messages of each run were checked, and no promise was broken.

This is 13943aa1 without link-time optimisation, which has [the new router](runs-and-shadows.md) but not its later mends. Each row is one run of 40 s by `bench/machines.py play --greet`, in this order.
There were 497 relay hosts of one core, and 8 cores each for the sender, the receiver and the load.

| run | relays, seed | flooders | stolen from the sender, cores | saved a second | median, ms | p99, ms |
|---|---|---|---|---|---|---|
| 1 | 99,400, 830501 | yes | 2.6 | 40,285 | 150 | 574 |
| 2 | 200,291, 830502 | yes | 4.5 | 7,766 | 19,448 | 33,489 |
| 3 | the same, with the sender on another machine | yes | 0.4 | 14,908 | 15,376 | 28,656 |
| 4 | the same | no | 0.2 | 39,991 | 50 | 246 |

In run 2 the sender's mesh thread was never idle, and lost 71% of its time to other tenants. So its machine was replaced, and a run without flooders that had just begun on it was stopped before its load.

### Where the time goes

**The limit is about 16 ms, or 40 s for the whole load.** That is a round trip over six links, at the 2 to 3 ms that one takes between two of these machines, and two syncs. Run 1 waits 9 times that at the median, and run 4 three times.

| seconds until half, 90% and all had finished | run 1 | run 3 | run 4 |
|---|---|---|---|
| the hosts' relays listen | 16, 21, 31 | 33, 41, 59 | 30, 38, 51 |
| their links are up | 20, 23, 33 | 39, 46, 100 | 35, 42, 91 |
| the sender, which is one machine, is up | 41 | 73 | 64 |
| the messages are saved, from the start of the load | 21, 36, 40 | 42, 49, 50 | 21, 37, 40 |

| hosts that carry the stream: the median and the 90th percentile, in % of their time | run 1 | run 3 | run 4 |
|---|---|---|---|
| computing | 15, 18 | 28, 33 | 4.5, 7 |
| sending: the kernel | 17, 20 | 24, 28 | 9.4, 13 |
| sending: the machines' tunnel | 7.7, 9.4 | 12, 13 | 2.7, 4.5 |
| on disk | 0, 0 | 0, 0 | 0, 0 |
| stolen | 1.3, 6.8 | 3.5, 18 | 0.6, 9.4 |
| idle | 58, 67 | 31, 43 | 82, 87 |
| beside those: somebody waits for the core | 29, 40 | 58, 77 | 10, 16 |
| the flooders' own processes | 11, 17 | 23, 29 | 0, 1.6 |
| the number of such hosts | 93 | 71 | 69 |
| the sender's mesh thread is idle | 20 | 61 | 49 |

**Why the last are last.** Of the 49 least idle hosts in run 1, 35 had their time stolen, 5 had a slower processor, 5 had more flooders and 4 more work. In run 3 those were 25, 6, 11 and 7.

**What stands in the way** is the wait for a relay's core, and not the size of the mesh. Runs 3 and 4 differ only in the flooders, which raise a host's wake-ups from 330 a second to 2,800, and a relay's wait for its core from 0.11 ms
to 0.83 for each. The sender then idles while it waits for answers, [as on 100 machines](hundred-machines.md). Once the attack ended, run 3 carried up to 132,000 a second and run 2 up to 237,000, so the endpoints' machines are not the limit.
A corrupt relay that shares its core with honest ones can always burn it, so the remedy that is left is a cheaper hop, or a share of the core for each relay.

In runs 2 and 3 the slowest producer still fell further behind than the median, although this build lets long requests into a full window. That was not traced.
