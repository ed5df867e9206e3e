# A simulator that runs the real code

**In short.** Real meshes are too slow and too changeable to tune routing on. So the simulator runs the product's own
protocol code, with real signatures, on a virtual clock and a model of TCP, and a seed replays any run. It is kinder
than a real network, so its figures rank designs and are not results.

**Since then.** Later tuning used a private build with cheap signatures, and they are now
[the default](cheap-signatures.md). The model has gained [slow start on lossy links](lossy-links.md#what-a-node-goes-by) and
[resets](narrowing.md#what-a-kernel-does). It can now [run the real transports and charge for CPU](truthful-simulator.md).

## The problem

Routing under attack has to be tuned on 600 relays, and the soundness of blame needs thousands of runs. A mesh of real
processes takes 7 or 8 cores, runs one at a time, and never does the same thing twice.

## Choices

**Real signatures.** I expected Ed25519 to make the simulator too slow, and considered a build in which a keyed hash
stands in for it. I measured first:

| workload, 40,000 messages a second | CPU for each simulated second |
|---|---|
| 600 calm relays | 0.8 s |
| 600 relays, 400 corrupt, all links flapping | 2.0 s |
| one seed of chaos (6 s on up to 24 relays, then the drain) | about 1 s in all |

That is fast enough, so the product has no switch that weakens a signature, and forgeries meet the real check.

**TCP as a state machine, not a formula.** A formula from the time of a write to the time of its arrival is cheaper, but
an outage may have no known end when the write is made. So each direction of a connection is a queue with a
retransmission timer, and it looks at the link again at each retry. The lab uses the same code between real processes.

**No slow start, and no time for computing.** Both make the simulator kinder than a network. On a calm mesh with a round
trip of 24 ms it gave a p99 of 26 ms where real processes, with disks and clients, gave 32.5 ms. So its figures rank
designs, and are not results.

**Two kinds of ends.** The routing layer alone keeps no log, and can play minutes at the full rate. The real endpoints
hold both logs in memory, 80 MB for each second at the full rate, and serve the fault campaigns.

## What went wrong

- The waits left out messages that were never saved. An overloaded run showed a p99 of 0. They now count until the end.
- The first hunt for a lone dropper reported that a `cook`, which drops packets and doctors its books, was never caught.
  It had lost nothing: the route had moved on by itself before its first drop. The dropper now follows the busiest route
  until it has lost a packet.

## What it showed at first

These weaknesses stood at def857e, and led to the work on lossy and narrow links. Each is 14 s of one seed on 600
relays, at 40,000 messages a second:

| workload | outcome |
|---|---|
| 400 corrupt and flapping, with every delay ten times as long (round trip 300 ms) | 16,400 a second saved |
| calm, 1% of network packets lost on every link | 3,700 a second saved |
| calm, 0.1% lost on every link, or every link at 100 Mbit/s | the full rate, but a median wait of 160 ms |
| 400 of `turncoat`, `volley` or `dawdle`, flapping | the full rate; p99 of 175, 122 and 78 ms over a round trip of about 30 |
