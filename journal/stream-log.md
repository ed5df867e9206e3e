# The log: what a commit costs, and what a start must read

**In short.** Every command waits for a sync at each end, and a start may not take longer as the log grows. So the log
writes into files that were filled with zeros beforehand, which took a third to a half off a commit's median time, and
it has no index to load at a start.

**Since then.** Above 20 MB/s no files are zeroed ([commit-path.md](commit-path.md)).
The second sync that the last section avoids came after all, [at the receiver](second-sync.md).

The log is a row of files, called *segments*. A *commit* is one write and its sync, and a *checkpoint* is a saved
summary from which a start can carry on. [stream.md](../crates/stream/FORMATS.md#the-data-folder) has the format.

## Pre-written or growing files

Both are built in: the log falls back to a growing file when no spare is ready. `crates/log/examples/commit.rs` runs
them in turn for 5 s each, on ext4, while other work kept the machine at a load of 42 on 32 cores. A cell has three
runs.

| 20 KB every 0.5 ms | p50, ms | p99, ms | p99.9, ms |
|---|---|---|---|
| pre-written | 0.19 / 0.25 / 0.12 | 1.1 / 4.6 / 1.6 | 4.0 / 8.2 / 4.8 |
| growing | 0.37 / 0.43 / 0.19 | 2.3 / 6.4 / 6.2 | 9.0 / 11.2 / 12.1 |

| 1 MiB, flat out | MB/s |
|---|---|
| pre-written | 528 / 664 / 602 |
| growing | 675 / 606 / 646 |

Pre-written files won every pair at the reference load, so new messages go into them. At the disk's full speed they gain
nothing, because writing the zeros takes the same disk. So a refill of old messages writes growing files. Recycling
pruned segments would save the zeros, but only with retention on, and a reader may still have the file open. It was not
built.

## No index

A finished segment's name gives its positions and size, so a start only lists the folder. A reader finds its place by
scanning one segment. With 20 GB kept, the first answer came after 122, 69 and 103 ms (the last with the files dropped
from the page cache), at a load of 56 to 90, with the ends joined directly (`testing/trial/examples/back_to_back.rs`).

The first version took a checkpoint once a second. After a run at 320 MB/s that left so much to replay that a start took
850 ms with only 2 GB kept. Now 32 MiB of appends force one too.

In those runs the two ends together saved 311,000 to 319,000 messages of 1,000 bytes a second, both on one disk.
Refilling 2 GB took 3.5 s towards the receiver and 5.1 s towards the sender. A million producer names took 116 MB at the
peak for both ends in one process, and 0.8 s and 163 MB to restart.

## Torn or damaged

A bad last record is usually a torn write and must be cut, but it may be an accepted one that has rotted. A second sync,
for a mark that says "this commit is whole", would settle that and double the cost. Instead each entry says what was
synced before it, and an empty entry is written after each commit, without a sync. A bad record that a later entry
vouches for is then known to be damage.

I got one case wrong. If the first commit of a file was torn at its start and intact further on, the start kept the
intact part, and took the gap before it for lost data. Seeds 505 and 3323 of the fault simulation found it.
