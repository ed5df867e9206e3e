# The threads of an endpoint

**In short.** An endpoint has gRPC clients, a disk and a mesh loop around one state machine, that of the stream layer.
Each hand-over between threads costs about 35 µs ([links.md](links.md)), and a sync must never hold up a receipt. So the
machine has no thread of its own: it sits behind a lock, and whichever thread has news runs it.

**Since then.** The sender has [two to six gRPC threads](clients-threads.md) and not one, and the connections have
[a thread of their own](mesh-thread.md).

## Who runs the machine

A thread of its own that also syncs would make a receipt wait for the sync in progress. A thread of its own that does
not would add a hand-over at each step. I built neither. The machine is behind a lock, and whoever has news feeds it: a
command goes from the gRPC thread to the commit thread to the mesh loop, and its receipt from the mesh loop straight to
the gRPC thread.

## How many gRPC threads

I began with three, expecting 100 producers to need them. Measured by the independent checker, the *audit*, on six
relays without delays, with 100 producers. The machine was shared (load 22 to 34 on 32 cores), so the CPU figures are
firmer than the waits.

| messages/s | threads | the sender's gRPC threads | their wakes a second | p50 | p99 |
|---|---|---|---|---|---|
| 40,000 | 1 | 51%, 44% of a core | 3,300 | 5.2, 5.0 ms | 12.7, 7.9 ms |
| 40,000 | 2 | 81%, 61% | 7,600 | 6.4, 5.1 ms | 10.6, 7.0 ms |
| 40,000 | 3 | 96%, 74% | 11,800 | 5.8, 5.1 ms | 23.9, 15.8 ms |

| messages/s | threads | the sender's gRPC threads | its mesh loop | saved a second |
|---|---|---|---|---|
| 400,000 | 1 | 73% | 92% | 356,000 |
| 400,000 | 2 | 94% | 98% | 373,000 |
| 400,000 | 3 | 120% | 102% | 268,000 |

More threads mostly wake one another. Two had the lower p99 in both pairs, by less than the spread between runs. One
thread it is, and the admin address has another. At 400,000 a second the limit was the mesh loop, whose time went to
signatures, ciphers and sliding; two more runs with one thread, on a busier machine, saved 268,000 and 195,000.

Timed later on an idle machine, the second thread did shorten the wait, and the sender now has two
([fixed-costs.md](fixed-costs.md)).

## `scree send` and producer names

The sender skips what a name has already sent, so two runs under one name would lose the second's first lines. Asking
the sender where the name stands and going on from there fixes that, but not for two runs at once. So every run draws a
random name, and reusing one takes `--resume`, which reports what it skipped. The price is one remembered name a run.
