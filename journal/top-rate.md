# The top rate was lost at the door

**Summary.** The sender's mesh thread was the busiest, so it had been blamed for the top rate and for a p99 of 3 s at 200,000 a second. Neither was its doing.
The busiest producer got 32 KiB in each round of its thread, and both threads for clients hashed under one lock. With those mended and a second thread for sealing,
`ceiling` saves 361,000 to 421,000 a second for 259,000 to 311,000. **The target of 500,000 is missed, and that of 100 ms at 200,000 is met on one seed of three.**

All runs were under the audit on a virtual machine of 32 threads, without link-time optimisation. They are short: 7 s of `corvane`, of which the second half counts, and 6 s of `ceiling`.

## How it showed

A trace of the router gave its oldest byte an age of 13 to 98 ms, in runs whose messages waited for seconds. So they waited before the port.
And what was not saved in time, divided by the 47,000 a second of the busiest of 100 producers, came close to the p99 in each run. So one producer was starved.

A connection read 32 KiB and then let the others have their turn. Fifty light producers fill a thread with requests and answers, so a round takes about a millisecond, and that is 32 MB/s.
Alone, the same connection carries over 200 MB/s, which is why no benchmark of the clients showed it.

Once that was mended, `ceiling` still starved the busiest producers, with a median of 146 ms and a p99 of 4.3 s, while the two threads ran for only 1.35 cores. They were waiting for each other.

## What each change gains

The first three rows are single runs on seed 80001, and each has the one above it.

| | `corvane --rate 200000`: saved, and p99 in ms | the sender's mesh thread | `ceiling`: saved |
|---|---|---|---|
| before, in five runs of which four had switches from the next table | 180,000-195,000; 484-3,110 | 0.68-0.83 | 323,000-352,000 in four |
| **A turn is a quarter of the connection's window,** up to 512 KiB or 512 frames | 200,000, 194,000; 152, 182 | 0.81, 0.84 | 357,000 |
| **Sealing on a second thread** above 80 MB/s | 200,000, 200,000; 136, 110 | 0.61, 0.57 | 315,000 |

On `ceiling` the sealer doubled the resends and tripled the losses, [as an earlier one had made things worse](mesh-thread.md#ceiling). My reading is that a wait of up to a millisecond passes for lateness where the round trip is 8. So it is used only from 16 ms on.
It takes 0.39 cores to spare the mesh thread 0.22. When its queue of four is full, the mesh thread seals too, so a sealer that hangs costs only those packets.

**Hashing before the lock** was not run by itself. On `ceiling` only it and the turns apply, so on other seeds it is the step from 357,000 to the last column here. These ran in turn, on seeds 80101 to 80103:

| | `corvane --rate 200000`: saved | median, ms | p99 | `ceiling --rate 500000`: saved |
|---|---|---|---|---|
| f7c3c58e | 202,000, 185,000, 179,000 | 69, 193, 161 | 240, 1,560, 2,496 | 299,000, 259,000, 311,000 |
| 12141ad4, with all three | 201,000, 215,000, 200,000 | 64, 222, 68 | 104, 417, 88 | 421,000, 361,000, 382,000 |

The host took 0.8 cores from the old build's second seed. The new build was still working off a backlog on that seed, whose cause was not traced.

## Tried, and not kept

Commit bfa494aa has a switch for each, as a variable that begins with `X_`, and `bench/knobs` to run them. Each figure is one run, and two runs of the same code differ by half a core.

| | without | with |
|---|---|---|
| At high rates, full lanes rest in a pool, searches are 3 ms apart, and detours are fewer and kept longer | mesh thread 0.70 on `ceiling`, 331,000 saved | 0.58, and 324,000 |
| Four packets in a turn of the mesh thread, and fewer detours | 331,000 | 323,000; 352,000 with the row above |
| Commits of 16 MiB for 4 | 357,000 | 342,000 |
| A floor three times as high under the congestion window | p99 484 ms at 200,000 | 2,958, by the starved producer |
| A receipt goes back on one further way and not two, if an acknowledgement is owed anyway | `corvane` 9.95 cores and a p99 of 55; `field` 12.1 and 74 | 9.58 and 55; 12.1 and 101 |
| With that, acknowledgements wait 4 ms for 2, and spare exits are pinged half as often | 9.58 cores | 9.61 |
| Where packets are rare, commits gather for a third of their gap | the demo: 15 s of CPU; `--rate 4000`: 4.5 cores, a median of 44 | 15 s; 5.2 and 47, with one way for receipts |

## Wrong guesses

- **That planning was the limit.** It is two fifths of a thread that had time to spare. `ceiling` makes only 200 to 600 searches a second.
- **That the congestion window's floor was.** 6 MiB in 36 ms is 174 MB/s, which was just the rate that had been measured. It was chance.
- **That the busiest producer had a narrow window,** as late callers do. It calls first.
- **That late commits cause the second report for each hand-over.** A receipt goes back on the two quickest ways whenever it is ready, and a longer wait saved no CPU.

## What is left

- A connection's window, and so its turn, is fixed when it opens. The hundredth gets about 117 KiB, and from the two hundredth on each has little over 32. A very busy producer that calls late in such a crowd can still fall behind. Windows that grow with use would mend that.
- In overload the busiest producers wait, and the others do not. That seems right, and it is why `ceiling`'s p99 is seconds.
