# What a restart waits for

**In short.** After a restart, the receiver made its readers wait until the whole backlog of the outage had arrived,
which took seconds. It now serves them as soon as it has all that was ever saved. On a busy machine the longest gap fell
from several seconds to about one.

**Since then.** Readers are spared that wait only if the receiver's disk already has all that was saved. On an old or
empty disk they wait for the backlog again (96f38c5). Joining the mesh while the log is read was tried, and gained
nothing ([stages.md](stages.md#a-restart)).

**Problem.** Delivery is to resume within a second of a restart on a kept disk. At full rate it took 1.0 to 1.6 s, and
up to 5 s on a busy machine. A receiver cannot tell its disk from a backup, so it held its readers until it had all that
the sender had accepted. That is the whole outage, 40 MB for each second.

**Options.** Only the last was built. The *port* is the sender's routing layer, which keeps data until it is
acknowledged.

| readers wait until the receiver has | against it |
|---|---|
| all that the sender has handed to its port | That is up to 64 MiB. To hand over less in a stall would starve the port behind one lost packet, and cost p99. |
| all that has really left the port | It bounds what any reader has seen. But it is still a window of megabytes, and the stream would have to know the port's offsets. |
| all that was ever saved | A reader may once have seen more than that. |

The last objection turned out to concern only statements about the stream's end. Once a sender has agreed with the log,
every message in it is final, which readers with `allow_behind` already relied on. A reader that follows gets the same
messages in the same order either way. So a restarted receiver now passes [two marks](../crates/stream/README.md#the-handshake).
At the first it has all that was saved, and messages flow. Only at the second, where it has all that was accepted, does
the receiver end a read, call a position too high, or report itself healthy. With a kept disk the first is met as the
session opens.

**Checks.** The fault simulation (`scree-trial`) now also requires that a receiver which serves has all that any
producer was told is saved: 20,000 new seeds passed. The model check has the same property, and a reader that is served
from the first mark on. It holds in 59.5 million states, and fails if the first mark is left out. All of
[the witness's drills](witness.md) passed.

**Result.** The longest gap in delivery, in seconds, on the workload `bench/limits restarts`, in which each end in turn
loses power under attack. Real runs had 14 cores of a machine at a load of 68 to 102, old and new in turn.

| | before | now |
|---|---|---|
| the lab's checker, seeds 901, 902 | 2.97, 5.03 | 0.84, 1.07 |
| the audit, seeds 911, 912, 913 | 3.57, 2.40, not run | 1.06, 0.69, 0.78 |
| simulated, 16 s, seeds 901, 902 | 0.41, 0.72 | 0.50, 0.14 |

**What is left,** from eight restarts in two further runs with timing added, whose gaps were 1.28 and 1.08 s:

| step | receiver, s | sender, s |
|---|---|---|
| opening the log | 0.16 to 0.29 | 0.31 to 0.60 |
| until the far end is heard | 0.31 to 0.46 | 0.09 to 0.17 |
| the handshake, with its syncs | 0.26 to 0.50 | 0.06 to 0.25 |

The largest part of opening, 0.05 to 0.18 s, was cutting the zeros off the last segment. The lab's disk read them all
into fresh memory for that, and no longer does. Joining the mesh while the log is read would hide the shorter of the
first two steps, and was not built. I did not see a quiet machine.
