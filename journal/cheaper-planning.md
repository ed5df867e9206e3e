# Cheaper planning, and where the cores had gone

**Summary.** The router's code takes 30% less time under `nursery` and 35% less at the top rate, with the same decisions. The clients are back on two threads.
The top rate had not fallen: that was one disturbed run. **The targets of 600,000 a second and of 9 cores for `field` are still missed.**

## What was wrong

[The last figures](where-the-time-goes.md#with-the-new-router) showed 325,000 a second for 420,000, and two cores more on `field`. These are from a quiet machine of 32 cores, without link-time optimisation.

| | c8e918b0 | d9206f27 |
|---|---|---|
| `ceiling`, messages a second, on two seeds | 405,000, 441,000 | 400,000, 437,000 |
| there, cores of the sender's mesh thread; of its clients | 0.93; 1.41 | 0.93; 1.76 |
| `field`, cores, in one run | 11.5 | 14.9 |
| the sender's clients, and their wake-ups a second | 1.19 (3,950) | 1.71 (10,250) |
| busy relays, and their number | 6.26 (117) | 7.16 (148) |
| light relays | 1.18 (180) | 3.20 (437) |

**The clients' further threads** cost half a core and gained nothing, so they are gone, but for [a patch](patches/more-threads-for-clients.patch). Kafka's clients never ran on them.

**The relays' share** is not the steady work of the new router. Over the simulated transports, on one seed of `field`, it makes 12% more hand-overs, 1% more connections and 11% fewer frames.
It was floods. After each conviction the receiver answered a note over links that had yet to be dialled, heard nothing for 150 ms and flooded, so that all 600 relays dialled.
Without those notes the same seed took 12.8 cores for 14.8. Simulations of the mesh alone have no such notes.

## The searches

A block's lanes take several searches, each over the few links that are up. At the top rate a lane is full after a packet or two, so nearly every packet takes one, and they were over a third of the sender's mesh work.
Their time went on waiting for memory: a price read three large records of its link, and so did the question whether it is up.

Each cell is the samples in the router's code for each hundred in the rest of the simulator, which does the same work on both sides. They ran on a crowded machine, with the mesh crate as one unit of code, and the third row beside the first and again beside the last. Such a figure varies by about 5%.

| | `nursery` | `field` | `ceiling`, at 500,000 over the real transports |
|---|---|---|---|
| before | 33.2 | 12.1 | 7.9 |
| Whether a link is up, and what is under way on it, lie in tables of their own. A block's searches price each link once | 26.5 | 11.0 | not run |
| The prices hold for a whole turn, in one list for each relay, and rule most links out by one comparison. Runs are forgotten without a sweep | 24.8, 25.3 | 11.8, 11.1 | 5.0, 5.2 |
| The links' times lie apart too, and detours are laid without scanning | **23.4** | **11.2** | **5.1** |

    scree-sim run WORKLOAD --seconds 5
    scree-sim run CEILING --seconds 3 --rate 500000 --drain-s 0 --links auto --machines host32

**The decisions are the same.** The simulator's `history` was equal before and after in 40 runs: seven reference workloads, five attacks, and 25 workloads of `bench/unlike`.
Sums keep their order, so no rounding changes. Tests assert that a held price is still the true one.

**The gain on a quiet machine is not measured.** In the one attempt the host took the cores away for 143 s. The sender's mesh thread then had 0.75 cores under `nursery`, 0.59 on `field` and 0.75 on `ceiling`.
That saved 308,000 a second, and 339,000 with [the sealer](top-rate.md) on short paths too, which is too little to change its rule on.

## Tried, and not kept

| | outcome |
|---|---|
| A search skips what could come up only after the far end | With the next row and the links' times apart, 26.4 for 26.5 under `nursery`. The misses only moved to the next table, until a relay's links were priced together |
| Only the prices that were asked for are cleared | As above |

## Wrong guesses

- **That the top rate had fallen.** The simulator's model of the machine said so too on its first run, with 237,000 for 314,000. Five longer ones gave 365,000 to 384,000, and 347,000 to 392,000.
- **That two release builds are alike.** Without link-time optimisation the compiler's cut into units decides whether a table's getter is a call. One incremental build made the first row look 15% slower than before.

## What stands in the way

**The number of searches.** Their guide leaves out crowding, which at the top rate is largest on the far end's links, so each goes through most of the mesh.
A guide that knew of it, or a rest for full lanes, would end that. Either changes some choices, since the guide can be 40 ms old and then is no true bound.

**The relays' profile is flat.** Of their time on `field` the kernel has 24%, lookups in ordered maps 11%, the transport's own code 10%, curves 8%, quinn 6%, copies 6%, the allocator 6%, the lab 4% and the mesh crate 4%.
The maps' share is spread over dozens of tables, none above 0.5%, and I take it for [the first touch of cold memory](cold-relays.md). Nothing in the relays was changed.
