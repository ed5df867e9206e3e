# Proved relays: a prototype that was not merged

**The router is unchanged.** A prototype cut the p99 under `nursery`, `bait` and `leak` by 2.4 to 10 times. On one of two new seeds it made
`turncoat` thirteen times worse, so it was not merged. All figures are simulated, and no test was run on it.

## The problem

A gang that serves probes and fails the load buys trust cheaply. A failed lane moves onto its relays, a backlog forms, parity gives way, and more
blocks fail. An earlier prototype kept a stock of proved relays, but switched on whenever doubtful lanes lost 20%. That also happened under
`turncoat`, `blackout`, `scapegoat` and `jam`, which it made worse.

## What was built

- **Doubt** (`router/trust.rs`) is the chance that a relay would lose a load. Only delivered load lowers it. A path that fails forfeits its last 16
  deliveries, and a relay becomes dear beyond 1.3 times the rate that it has carried. Data and probes both pay for doubt.
- **Scouts** (`router/scouts.rs`) are spare copies of real data that cross one doubtful relay. They get a half to all of the data's rate, whatever the backlog.
- **Wariness** says how far both count. It follows how much more data is lost over relays that were only probed than over those that have carried a load. It
  rises from 0 to 1 as that difference goes from 15 to 25 points, and the difference's peak fades over 24 s. This is a ramp with a dead zone, and
  the old beliefs remain beside the new one.

## Results

`field` for 10 s with `--machines host32`, without the first 4 s. Cells are the median and the p99 in ms, of one run. Tuning used seeds 1 and 2. The runs are
short, so a slow start weighs heavily.

| Kind | Seed 101, today | Prototype | Seed 102, today | Prototype |
|---|---|---|---|---|
| `nursery` | 1,041 / 1,392 | 70 / 138 | 386 / 1,166 | 71 / 175 |
| `bait` | 347 / 879 | 72 / 210 | 550 / 1,075 | 90 / 442 |
| `leak` | 80 / 431 | 72 / 169 | 431 / 1,808 | 72 / 186 |
| `drip` | 1,543 / 3,097 | 74 / 201 | 1,657 / 3,336 | 1,153 / 2,796 |
| `turncoat` | 71 / 225 | the same | 75 / 236 | **2,603 / 3,041** |
| `blackout` | 75 / 800 | the same | 76 / 850 | **109 / 975** |
| `scapegoat` | 72 / 92 | the same | | |
| `jam` | 74 / 154 | 75 / 156 | | |
| The mix | 62 / 97 | the same | | |
| `corvane` | 45 / 52 | the same | | |
| `needle` | 5,853 / 7,098 | the same | | |

Under the first four kinds, a delivered byte crossed 10 to 16 links, against 10 to 15 today. A stream that jumps from 100 to 40,000 messages a second had
65 / 137 over the next 4 s, with and without the prototype.

## What each part is worth

Each run drew all settings at random, and a regression gave each one's effect on the geometric mean of each second's p99, over seconds 4 to 8. The kinds were
`nursery`, `bait`, `leak` and `drip`, with modelled links and no CPU. The first screen had 53 runs with wariness fixed at 1, and a standard error of 15 points. The second
had 95, and 7 points. **Only the bold effects exceed two standard errors,** and among 28 effects one may by chance.

| Screen | Change | Effect |
|---|---|---|
| 1 | 2.5 times the probes, which now go where data may go (taken) | **-34%** |
| 1 | Scouts of 14 KB, and not of the load's size | **+73%** |
| 1 | Three times the price of a lost block, so wider codes | +29% |
| 1 | No smaller shards; no lower cap on a packet; a first lane that ignores the others | +25%; +25%; +24% |
| 1 | Parity that gives way to a backlog only in part; more room for parity | +11%; +9% |
| 1 | A sixth of the price on unearned load; scouts at 0.3 of the rate and not 0.5 | +13%; -12% |
| 1 | Today's stake price; full blame for a small scout's excused loss; a lower price on overlap; no extra stripes (all taken) | -15%; -15%; -6%; -1% |
| 1 | 2.5 times the price of doubt; no cap on caution | -7%; +7% |
| 2 | Half the price of a lost block (taken) | **-27%** |
| 2 | Twice the price of doubt; probes that keep beside the lanes (both taken) | -13%; -9% |
| 2 | Scouts at 0.3 of the rate; no cap on caution; believing partial probes over proved relays | +15%; +13%; +12% |
| 2 | Four times the probes; full weight on old news; quicker proofs; scouts outside the headroom; still smaller shards; bolder probes | -8%; +6%; +5%; -4%; +1%; 0% |

A wrong guess: holding parity up against the backlog was to break the loop. It showed no gain, and narrower codes did. Paths may be what is scarce, and not bytes: with
50 to 70 proved relays, a further shard probably crosses a doubtful one. A brake on the search for crowded machines was not tried.

## What failed

- **Wariness that follows the difference at once** sank to 0.1 under `bait`, as relays that had bought a proof raised the proved lanes' losses. The p99 was 329 ms.
- **Holding its peak** is what a `turncoat` trips. At a start no lane is proved, so the proved lanes' loss still reads low, and wariness was 1 within two seconds. Proved
  lanes then lost 50 to 85%, and doubtful ones 37 to 53%, but the peak stayed. A `blackout` trips it too, and `jam` raised it to 0.4.
- **Full wariness is itself unsafe.** Under `turncoat` it stayed on some 40 proved relays, over half of them corrupt, and sent no parity. Today's router spreads over 160 on seed 1.
- **Scouts starve when they are needed.** Under `drip` on seed 102, from 0 to 91 a second got a fate in seconds 1 to 3, against 1,700 later. The cause was not traced. They wait
  for the line's budget and for links with room, and need an unacknowledged range of a third of a shard.

## What to try next

1. Make a proof hold only for the rate at which it was earned, so that the prices are safe under `turncoat` at full wariness. Then wariness and the old beliefs can both go.
2. Until then, compare the two losses only once both have samples, and drop the peak when proved lanes lose more.
3. Trace the scouts' starvation, and shorten the start: the first honest path takes up to 4 s.
4. Put `turncoat` and `blackout` into every screen. These two had only the kinds that were to gain.

[The prototype](patches/proved-relays.patch) is a patch against 81ae1b62. Its measured settings came from the environment, and were written in as defaults afterwards.
