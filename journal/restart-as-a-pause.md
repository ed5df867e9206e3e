# A restart that is as good as a pause

**In short.** Under attack every start waited 3 s for corrupt neighbours, which never answer. A start now waits 0.3 s if the machine's memory shows that it has lost nothing, and ran
under 10 s ago. The longest gap at a restart on a kept disk fell from 4.3-4.5 s to 0.7-1.0. After a reboot it is as before, and on an old backup it is still up to 2 s.

## Where the gap went

Seconds from the start of the process, in 12 restarts of each version at the full rate. The ends' logs give the first two rows.

| | 79db3b66 | now |
|---|---|---|
| opening the log | 0.15 to 0.76 | 0.09 to 0.22 |
| [the neighbours' word](asking-at-each-start.md) | 3.01 to 3.04 | 0.30 |
| until the first message is put out, at the slowest restart of each run | the rest, about 0.5 to 1.3 | about 0.3 to 0.6 |

So the guess was right. The log also took longer to open, perhaps because the backlog of one restart was still there at the next.

## Why no message can shorten it

Take two starts. In one the disk is current, the far end is honest, and some neighbours are silent. In the other the disk is a snapshot from before a withdrawal, the far end is the thief,
and the one neighbour that knows answers after 2.9 s. Until then the endpoint has the same files and hears the same bytes, since the thief has the far end's key and disk. So whatever goes on
after 1 s in the first lets the key in in the second. Only something on the machine that a restore does not take back can tell them apart.

| Option | Outcome |
|---|---|
| Shake hands meanwhile, and hold only what is put out or sent | By reading: the 3 s stay, since that is what the gap is |
| Do not wait for neighbours that were silent before the crash | The snapshot has that list too, and an honest link may have been down then |
| A note on the disk with the time of day | A machine without a clock of its own takes its time from that same snapshot |
| The same with the boot's id and the time since the boot | A rollback within 10 s of the snapshot would pass, although the endpoint had confirmed the withdrawal between the two |
| **A note in `/dev/shm`** | Chosen. It also shows a rollback, which [closes a part of an open hole](bugs/restored-endpoint-trusts-a-retired-key.md#third-fix-the-machine-remembers) |

## The rule

A running endpoint does not stop for silent neighbours, and nor does one that wakes from a pause. So a start need not if it knows all that its last process knew.
The note has the endpoint's serial, and the second in which it last ran. That second is left out while it has not had its neighbours' word, or knows of a change that it has not taken.
The note is written before a change is confirmed. A start counts as the end of a pause if it has that very serial, comes within 10 s, and is no copy.
One that [follows a leap of the clock](../crates/node/src/process/resumption.rs) does not, since a snapshot of the memory has an old note too.

It still asks all neighbours, and gives silent ones 0.3 s. A claim of a later change holds it as before, and a block of one brings the 3 s back.

**What that gives up.** Suppose that a key is withdrawn, the endpoint has not heard of it when it stops, and it is back within 10 s. If all who know are then over 0.3 s late, the key counts
until one answers, where they used to have 3 s. The endpoint has never confirmed that withdrawal, and would have taken the key had it been paused. No key that it has known to be retired gets in this way.

## Result

The longest gap in seconds, on 32 quiet cores, old and new in turn, without link-time optimisation. No run broke a promise.

| | 79db3b66 | now | with no wait for silent neighbours |
|---|---|---|---|
| `bench/limits restarts`, seeds 93100 to 93102 | 4.45, 4.45, 4.27 | 1.02, 0.74, 0.92 | |
| its p99, ms | 17,400, 18,219, 10,691 | 2,783, 2,712, 2,978 | |
| `crash --seconds 54`, seed 93100 | 5.0 | 1.53 | |
| the same, seeds 93200 to 93202 | | 1.99, lost to a fault of my script, 1.66 | 1.50, 1.58, 1.23 |
| in those, a kept disk at the full rate | | 0.61 to 1.04 | 0.30 to 1.11 |
| an empty data folder, at 1,000 a second | | 0.60 to 0.72 | 0.28 to 0.41 |
| a data folder that is 2 s old, at the full rate | | 1.31 to 1.99 | 0.87 to 1.58 |

The host took time from both runs of seed 93200.

## What stands in the way

- **An old data folder** misses 1.5 s even with no wait. A receiver has to fetch 80 MB before it may serve. A sender hears the receiver after 0.1 to 0.2 s, and needs about 1 s more, which I did not trace.
  Asking while the log opens would gain at most 0.3 s, and was not built.
- **A reboot** loses the note, so a real power cut still costs the 3 s. The lab's power cuts leave the kernel running. A container loses it too, unless its `/dev/shm` outlasts it.
- **A neighbour that claims a later change** still holds any start for 20 s. The lab's corrupt relays are only silent on these calls. To end that, the answer would have to carry a proof, which old relays cannot give.
