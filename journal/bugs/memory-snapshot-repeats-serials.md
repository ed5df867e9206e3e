# A node that is resumed from a snapshot of its memory repeats itself

**Found by** reading the stated limits, where no fix had been tried. It is mended only in part.

**Cause.** Serial numbers count within one run, and both resumptions of a snapshot are the same run.

**Fix.** Before each turn's packets leave, a node compares the time of day with its running time. If the first has leapt 5 s ahead, it starts again, and is then a new run on a disk that is at worst restored.
It then heeds no leap for ten minutes, or a clock that keeps leaping would stop the stream.

| Option | Why not |
|---|---|
| The kernel's event for a new VM generation | It comes by netlink, which the units bar, and after the node has run on. We had no machine on which to try it |
| Start again once all links have failed | An attacker could cause that at will, and a corrupt neighbour keeps its link |
| Fresh randomness in each statement | Two statements of one run with one serial are what convicts a relay, and a corrupt one would hide behind it |

**Test.** `test_a_node_whose_clock_leaps_as_after_a_snapshot_starts_again_but_not_at_every_leap` in `tests/test_clocks.py`. It moves the clock of a real process, and takes no real snapshot.

**Cost.** Three readings of the clock in each turn of the mesh loop, and one restart when a clock is set forward by 5 s or more, or a machine wakes from sleep.

**What remains.** A guest that runs on with its old time until NTP corrects it has repeated itself by then. So the promises still assume that no node is resumed.
