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
