# Watching without slowing the stream

**In short.** The live page, `scree status` and the metrics must not slow the stream, however many people look. So the
sender samples its state once a second for all viewers, and the admin address answers only 200 requests a second. The
entry also says how the status finds the reason for a stall, and how 600 relays are drawn.
[watching.md](../docs/watching.md) is the operator's guide.

The first `/relays` ran a *survey*, a copy of all that the routing believes, on the mesh thread for each request. A page
that polls would have made the stream's cost follow the number of viewers.

## One sampler, and a pace

Now one task asks for a survey each second, and all viewers share it. At 600 relays that takes the mesh thread 66 µs
(median of 128; the worst was 483 µs). Waits are timed per request and not per message: one entry in a queue, and one in
a histogram that the sampler swaps out. The layout of the map is worked out on the admin thread, once for each charter.

I took that to be enough, since a request only holds the stream's lock to copy a few numbers. Then I measured: the main
workload, `corvane`, for 20 s, with the load generator `wrk` asking for the page's four paths and `/metrics`. The
machine was shared, at a load average of 60 to 140.

| p99, ms | no viewer | 490 requests/s | as fast as it would answer |
|---|---|---|---|
| no limit, seed A | 68.7 | 69.1 | 73.5 (5,800/s) |
| no limit, seed B | 66.5 | 112.0 | 294.1 (6,500/s) |
| 200 a second, seed B | 83.1 | | 88.1 |
| 200 a second, seed C | 93.6 | | 98.4 |
| 200 a second, seed D | 147.3 | | 212.5 |

Unlimited, the admin thread can take a whole core, and may be preempted with the lock in hand. I did not prove that this
caused the 294 ms. The options were a cached status, which makes a check straight after an event answer from before it
and leaves the core busy, or a limit on requests, which bounds both. I chose the limit.

Whole runs could not show whether it worked: seed B gave 66.5 and 83.1 with no viewer at all. So within one run of 105 s
the requests were switched on and off every 4 s, and the sender's own figures for 24 seconds of each kind were compared:

| | median wait | each second's p99: median | mean | worst |
|---|---|---|---|---|
| off | 53.8 | 78.3 | 88.0 | 189 |
| on, limited to 200 a second | 55.3 | 79.9 | 88.5 | 218 |

That is within the noise of this machine, and does not rule out a millisecond or two.

## Why it is stalled

The receiver could have sent its troubles along with its receipts. That changes the wire, and says nothing when it
matters most, in silence. Instead the sender goes by how far its oldest message has got: not on its own disk, not
acknowledged by the receiver's mesh layer, or acknowledged and not signed for. That took three constant-time fields in
the survey. It cannot tell a dead receiver from a cut mesh, and says so.

Each reason is provoked on a running mesh: writes are failed with a limit on file size, and a sync is hung with
`strace`. One of those tests failed at first. Once both ends have lost the same file, `only_one_copy` stays true for
ever, so the status went on promising the end of a refill that would never come. It now leaves out `one_copy` when all
that is missing is lost.

Another failed later, once the tests wrote the nodes' logs to files, which the same limit then hit. The logger reports a
failed write on standard error, and panics if that fails too. So in a release build a full disk would have ended any
node that logs to it, at the moment it tried to say so. `2>/dev/full` showed it at once. Such lines are now dropped.

A third failed in one run of three: for a moment after a start, gRPC health gave the library's default, `SERVING`, and
did not know the service by name. It is now set before the first call is taken.

## The map

600 relays have ten thousand links, so a drawing of the graph was never tried. Relays stand in blocks by their distance
from the sender minus that from the receiver, and only the routes in use are drawn. What the first screenshots showed:

- Under attack 512 of 600 relays were *avoided*, in identical rings: a flapping link earns both its ends a *strike*, a
  mark of suspicion, and the median relay had 0.8. Brightness now follows the strikes.
- In a stall the chart of waits went blank, since no wait ended. It now draws the age of the oldest message.
- The banner said "healthy" in the same words with and without 400 corrupt relays. It now says how many routes each
  packet takes.

Left as it is: at 1,500 relays the part in use changes by 44 to 160 relays a second, so the dots shift.
