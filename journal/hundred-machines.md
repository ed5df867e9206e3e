# A hundred machines again

## The question

One machine cannot show what tunnels, stolen time and 200 relays on each core do together, and its stand-in is several times too kind.
With shedding, held calls, larger blocks and the quiet frames, do 100 machines of one core hold 40,000 messages a second among flooders? Is the p99 under 600 ms,
so that 1,000 are worth their cost? And where does a host's time go now?

## Before the new router

20,000 relays as drawn, with flooders, on seed 730001 for 40 s, by `bench/machines.py`, without link-time optimisation. The machines were shared virtual ones, whose traffic goes through tunnels on their own cores,
and whose processors differ. The sender had 8 cores, and the receiver and the load 4 each. Each row is one run, in this order. No run broke a promise.

| Build | Stolen from the sender | Saved a second | p50, ms | p99, ms | Median host busy | Its datagrams a second |
|---|---|---|---|---|---|---|
| 581880fd | **55%** | 19,551 | 10,584 | 25,051 | 45% | 850 |
| 581880fd, with the sender on another machine | 2% | 37,888 | 607 | 1,808 | 50% | 1,118 |
| c8e918b0, on those machines | 1% | 17,714 | 14,754 | 33,063 | 64% | 1,845 |

**The rate has doubled, but is not quite held, and the p99 is three times too long for 1,000 machines.** The prototype of c8e918b0 with a stock of proved paths had 725 to 1,054 ms on other seeds, and this build has no stock.
A sender that loses half of its time halves the stream, although it uses only one of its eight cores. One relay host was missing from the last two runs, and the injector lagged by 1, 3 and 8 s.

## With the router that proves relays

The simulator has the new router level with the old one among 20,000 relays, but it is several times too kind there. Do its scouts overload real cores, or do its proofs make up for the missing stock?

The same job ran on a new set of machines, which lost far more time to their neighbours. Hosts had 25 s to settle, and not 50.

| Build | Stolen from the sender, the receiver | Saved a second | p50, ms | p99, ms |
|---|---|---|---|---|
| [A draft with scouts](trust-and-scouts.md), which was not merged | 8%, 19% | 41,354 | 4,280 | 7,094 |
| 581880fd | 26%, 11% | 30,731 | 5,722 | 14,877 |

**That ranks nothing,** since the stolen time differs as much as the builds. The new router fell 7 s behind in its first 20 s, and was catching up at the end. Its scouts added few datagrams: 973 a second
on the median host, against 935. In all five runs the waits follow the time that is stolen from the endpoints, so that is the next thing to trace. No run broke a promise.

## Where a hundred machines' time goes

The injector now keeps time, and each host accounts for its cores. With the router that trusts delivered load, do 100 machines hold the rate with a p99 under 600 ms, and is the rig fit for 1,000?
Which hosts are the slowest, and why? And what is gained if relays pass on floods only in their spare time? One machine has neither the tunnels nor the stolen time.

Two runs saved 33,600 and 27,000 a second while the median host was 40% idle, so the sender mostly waits. For what? The simulator names its window, its pace and a single stripe. Are those the causes on real machines, and does lifting them hold the rate?

## Why the stream falls behind

**The suspects do hold the sender, but lifting them did not hold the rate, so the router is unchanged.** The wall is the time that a packet takes on a crowded host, times the rate at which paths fail.

[A patch](patches/crowded-backlog.patch) for 185ccfde prints each second what stops the sender, and has every option below as a word in the variable `KNOBS`. The real runs had it on e07abe1c.
They played seed 830001, a and b for 40 s and the others for 30 s. Each row is one run, and none broke a promise.

| Run | Set of machines | Build | Saved a second | p50, ms | p99, ms | Packets lost | Stolen from the sender, % of a core |
|---|---|---|---|---|---|---|---|
| a | 1 | c5364095 | 33,568 | 4,739 | 9,798 | | 5 |
| b | 1 | that, with floods in spare time | 27,021 | 7,889 | 23,003 | | 13 |
| c | 2 | e07abe1c | 41,477 | 628 | 1,120 | 36% | 19 |
| d | 2 | a wider window and 8 lanes: `win,width,stripe` | 39,601 | 790 | 1,297 | 44% | 23 |
| e | 2 | that, with the prototype's stock: `stock,fresh,pl` | 35,360 | 2,871 | 3,992 | 43% | 92 |
| f | 3 | 14 lanes, chosen by their answers: `nocong,width,stripe,clock,n=14` | 39,655 | 507 | 1,414 | 41% | 75 |
| g | 3 | a window for each link, and less search: `nocong,width,hard=0.3,late=0.7,bs=0.2,pg=0.5,tr=0.5` | 36,312 | 1,967 | 3,353 | 43% | 6 |
| h | 3 | a window for each link: `win,width,hard=0.3,late=0.7` | 38,330 | 1,137 | 2,128 | 37% | 57 |

The third set had no plain run, and the plain router's two runs differ by more than any option does. So these runs rank nothing. Run b's p99 is probably that of one producer who was starved at the intake.
Losses are as the router counts them, with the packets whose reports were lost. In the simulator that is 38% where 28% never arrived.

### What the sender waits for

In run c it had a backlog for 89% of the time. Its window was full for 77%, the width that it had gauged for its line held it for 9%, and its pace for 3%.

- The window stood at the congestion window's floor of 6.3 MB. That floor is reckoned from the empty round trip of 28 ms, and losses never let it rise.
- A backlog takes the parity away, and with it all lanes but one. There were 1.4 on average.
- It sent 73 MB a second to deliver 41.

The later runs timed each link. A packet of about 120 KB takes **20 to 26 ms on a link between relays**, and 40 to 60 ms on one that has carried none for a second. Even a probe takes 12 to 21 ms, with its dials.
So data is answered after 130 to 160 ms. A link is up for 3.75 s on average, so a path of six fails every 0.6 s and takes all that is under way on it. About two thirds of the charged losses are outages.
More in flight makes the trip longer and the losses more. Runs d and f wanted 8 and 14 lanes, and found 2.3 and 2.5 with room to spare.

The sender's tunnel is one thread, and was 69 to 80% busy. It is probably the next wall, and not this one: the first link took 17 to 19 ms, and had 15 to 23% of the charged losses, as one link in six would.

### In the simulator

`--machines fleet` keeps up on this job. `--machines crowd` adds the fifth of a core that the hosts' own services took, spares the endpoints, and slows the relays' hosts by half, which is fitted.
With the flooders turned into rare droppers it falls behind as the real machines do: 29,500 a second, 44% lost, about 170 ms a trip. Its sender's tunnel is 25% busy.
Its threads take turns, which is unkind to a tunnel, and its cold links are quicker than real ones.

These are MB acknowledged a second, in runs of 8 s of bf70cd52 on three seeds. The stream needs 43.

| Option | `KNOBS` | MB a second |
|---|---|---|
| Unchanged | | 23, 28, 26 |
| 96 neighbours at each end | | 34, 27 |
| No congestion window, and no width from data | `nocong,width` | 30, 25, 25 |
| A link counts as full by what it has lately delivered | `hard=0.3` | 31, 33, 30 |
| Both, and later resends | `nocong,width,hard=0.3,late=0.7` | **40, 31, 39** |
| That, with more patient relays | `slack=3,allow=2` | 37, 36 on the last two seeds |
| That, with less patient ones | `slack=0.3` | 32, 31 on the last two seeds |
| That, with every connection starting at the full MTU | `jumbo` | **40, 41, 43** |

Real runs g and h did not show the gain of the window for each link. `jumbo` was not run on machines, and is only a bound: a real one would have to prove the size.

These were single runs of e07abe1c, whose plain figure was 30 to 34:

| Option | MB a second | Why |
|---|---|---|
| Eight lanes in turn, with the wider window | 39 | The lanes share their links, so 14 gained no more |
| That, with the stock of paths | 34 | It knows more links, and loses as many packets |
| That, with packets of 32 KB | 25 | The trip is shorter, but the window shrinks with it |
| Twice the window | 28 to 32 | Trips of 300 ms, and 60% lost |
| Parity in spite of the backlog | 20 to 22 | The hosts carry no more bytes than before |
| Links priced as full at 14 MB a second | 28 to 34 | It moves data onto links with old news, where up to half is lost |

### Wrong guesses, and what is left

The hosts' 40% of idle time looked like room that more lanes and a wider window would use. But few paths are known to work at any moment, and each is only as quick as its hosts' stalls allow.
The stock looked like what the prototype had and this router lacks, and it gained nothing. The prototype's two good runs were on other seeds and machines, and remain unexplained.

Next, run the plain router and the best row above in turn on one set of machines, three times each. Then make a link's first packets cheaper, since each relay process learns every host's MTU for itself.

## With the finished router

**The questions.** Only drafts of the router have run here, and the receiver then [flooded after each conviction](the-receivers-floods.md), which is dearest on crowded cores. Does the last build hold the rate, and at what p99?
And with 128 neighbours at each end, how soon is it back at 30,000 a second once the busiest 42 machines are lost? One machine has neither the tunnels nor the stolen time.

**Both targets are missed.** This is d976b022 without link-time optimisation, with flooders, on 100 relay hosts of one core. The sender had 8 cores, and the receiver and the load 6. Each row is one run, and every message was right.

| Run | Saved a second | p50, ms | p99, ms |
|---|---|---|---|
| As drawn, seed 940001, 40 s | 35,233 | 6,255 | 18,842 |
| 128 neighbours, seed 940002: each of the seconds 11 to 30 | 40,000 on average | 385 to 961 | 527 to 1,181 |
| The 30 s after its busiest 42 machines were lost | 12,000 on average, and 0 in two seconds | up to 19,759 | up to 22,151 |

The first run saved about 22,000 a second for 23 s, and 44,000 after that. Once the window was full, its slowest producer fell 19 s behind while the median was at 5 s, which is still not traced.
On the median host that carried, computing took 17% of the time, the kernel 20, the tunnel 10 and other tenants 2, and 49 was idle. Yet somebody waited for its core 39% of the time. Of the ten least idle hosts, seven had their time stolen.
So the wall is as before. No run was alternated with c8e918b0, and 1,000 machines were not asked for again.

## The hypotheses, in turn on one set of machines

**The question, written before the runs.** No two of the runs above had both the same machines and a plain run to compare with. Does the best simulated row (a window for each link, no congestion window and later resends)
beat the plain router when they take turns on one set, three times each? And does starting every connection at the full MTU add to it? One machine has neither the tunnels nor the stolen time.
