# Pruning held up the commits

**Summary.** Each pruned segment kept the disk for 10 to 40 ms twice: once to be read, and once to be freed. At the full rate that is every 1.6 s, and so more than 1% of the time. Both now go in slices.

## How it showed

In [minute 15 of `field`](steady-state.md), which had pruning on, the slowest 1% spent 38 ms in the two ends' commits. A short run, which prunes nothing, had 7.

I timed a loop of two synced writes of 100 KB beside each thing that pruning does, six times each. That was on a busy virtual machine, with ext4 that has no journal and discards what is freed.

| beside the loop, for 64 MiB | its longest commit, ms: median and range | the step takes, ms |
|---|---|---|
| nothing | 7.6 (5.5-10.2) | |
| reading it through the page cache, for [the checksums](../crates/stream/src/store/pruned_checksums.rs) | 14.5 (9.1-22.9) | 37 |
| **reading it past the cache,** 256 KiB at a time | 9.2 (6.3-25.8) | 115 |
| removing it | 18.1 (11.4-36.9) | 20 |
| cutting it by 1 MiB at a time | 10.2 (5.5-14.9) | 68 |
| **by 4 MiB** | 10.7 (8.6-19.6) | 30 |
| by 4 MiB, with a pause as long as each cut | 8.4 (4.2-23.9) | 70 |

That kernel reads 8 MiB ahead. The pauses were not taken, since pruning must keep up at the top rate. For the same reason a sender that has more than one segment to prune still reads through the cache.

**The lab made it worse.** It keeps a removed file under another name until the folder is synced, so that a power cut can bring it back. The next such sync was mostly the commit thread's, when it began a segment.
So in the lab that thread freed the file itself. Now a thread of its own does, as pruning would without the lab. **Part of the gain below is therefore the rig's.**
For those runs the lab synced the folder after each large removal instead. A second reader found that less strict, since no power cut could then undo one, so it was replaced.

| one relay, a round trip of 40 ms, 40,000 a second, 200 MB kept | median, ms | p99 | p99.9 |
|---|---|---|---|
| before, in two runs of 20 s | 47.6, 48.9 | 61.1, 65.9 | 67.8, 73.7 |
| after, in turn with those | 46.9, 47.4 | 55.0, 55.6 | 59.8, 61.0 |

That was a quiet machine. The new build also had [the clients' threads](clients-threads.md), to which I put down the median's millisecond. The reading, the freeing and the rig were not timed apart on real processes.

## What must not be cut

A backup may have the file open, or a hard link to it. So it loses its name first, and is cut only if it then has no other name and the kernel grants a write lease, which shows that nobody has it open.
The folder is synced before the first cut, or a power cut might bring back half a file.

Using a pruned segment as the next spare would need no freeing at all, and would make commits cheaper. But it would overwrite those backups too, and leave pruned messages on the disk. It was not built.
