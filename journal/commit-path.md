# Fewer syncs, fewer commits and fewer zeros

**Summary.** The receiver syncs twice in series and not three times. The sender commits once for each packet, so a receipt mostly finds its disk idle.
No spare files are zeroed above 20 MB/s. `calm`'s median went from 14.9 to 12.9 ms over the round trip, and the two endpoints from 4.2 to 3.6 cores.
**The targets, 6 ms and 3.5 cores for the whole mesh, are missed.** No format and no guarantee has changed.

## The problem

Commits were 45% of what `calm` adds to a round trip. Both ends committed back to back, and wrote 200 MB/s for a stream of 41. Six members wrote 490, half of it zeros.

## What one sync costs

A C program made 300 of each in turns, on ext4 without a journal on a busy virtual machine. These are tenth percentiles, since the rest is other work.

| write, then `fdatasync` | µs | CPU, µs |
|---|---|---|
| 40 KB over zeros | 226 | 171 |
| the same after an `fstat` | 341 | 214 |
| the same with `O_DIRECT` | 221 | 156 |
| into room from `fallocate` | 441 | 256 |
| into a sparse file | 460 | 302 |
| at the end of a growing file | 578 | 320 |
| the note's two pages, and one | 225, 218 | 144, 141 |

The second row was a surprise. Once a file's times have been read, recent kernels give its next write a fresh timestamp, and the sync then writes the inode too.
Each commit read them in passing, to see that its file was still there. It now asks `statx` for the inode's number alone. So does the lab's disk, which would otherwise hide the gain.

## Each change by itself

The audit on `calm`, seed 66000, 8 s, on a quiet 32-core virtual machine with one disk, built without LTO. **Each row is one run,** so a difference of under a millisecond is weak evidence.
Commit 04babde7 has a switch for each, and `bench/knobs` there repeats them.

| lone ends | median and p99 over the round trip, ms | all cores | the endpoints' | of those, gRPC | flushes a second |
|---|---|---|---|---|---|
| before | 14.9, 21.1 | 6.8 | 4.19 | 1.60 | 3,356 |
| no times read, the note beside the voucher, receipts answered first | 14.1, 20.2 | 7.0 | 4.19 | 1.59 | 4,049 |
| and one commit for each packet | 14.1, 21.1 | 6.6 | 3.98 | 1.46 | 3,279 |
| **and no zeros** | 12.9, 18.8 | 6.1 | 3.59 | 1.40 | 3,314 |
| the third row with one gRPC thread | 13.7, 22.1 | 5.6 | 3.23 | 1.00 | 3,484 |

| groups of three | | | | | |
|---|---|---|---|---|---|
| as the third row | 16.2, 27.1 | 10.7 | 6.93 | 1.56 | 3,619 |
| with sparse spares | 17.0, 27.1 | 11.3 | 6.27 | 1.63 | 2,757 |

So groups add 2.1 ms, where an earlier pair of runs had 5.5. Groups without zeros were run only on a busy machine, where the six members took 3.83 cores against 4.54.
The three changes of the second row were not timed apart: that sweep met a host that stole up to eight cores.

**The note beside the voucher** had been turned down, since [a note can get ahead of the log](bugs/w1-note-ahead-of-the-log.md). The batches are now synced and the voucher written before the note begins.
If either sync fails, the last note is written again, and no commit is tried until that has worked. A power cut can leave the note without the voucher, and a start keeps such a commit in any case.

**One commit for each packet** had also [failed once](fixed-costs.md), when a receipt needed no sync. The port says how often it sends, and the sender's gap is an eighth longer, so that each batch finds the port ready.
A receipt between two commits needs only the note, which also accepts the last commit. I expected a millisecond, and the real run shows only the CPU.
The simulator, with 0.7 to 1.3 ms for an append and 0.35 for a note, and a router that codes across paths, gave this on one seed:

| median and p99, ms | `calm` | `corvane` | hand-overs on `corvane` |
|---|---|---|---|
| back to back | 29.3, 30.8 | 37.4, 42.3 | 39,600 |
| back to back, with each receipt's note ahead of the next append | 28.6, 30.7 | 34.5, 40.3 | 39,900 |
| a gap of 0.7 packets | 29.0, 30.8 | 36.4, 47.6 | 40,600 |
| **a gap of 9/8** | 28.4, 30.4 | 35.6, 41.3 | 41,000 |
| a gap of 1, and the port waits only half of its own | 27.7, 29.5 | 34.0, 37.8 | 49,000 |

The second row adds a sync to each commit of a disk that is already full. The last is the next thing to try: two layers now gather bytes for the same packet.
At first a gap of over 5 ms was cut to 5. On `corvane` at 4,000 a second, where packets are rarer than that, it added 2.5 ms to the median over six seeds (-0.9 to 6.0).
Such a sender now commits back to back, as before. That rule itself was not simulated.
The committed simulator does not pass the gap on, so its sender still commits back to back.

**Zeros** save a commit 0.35 ms, and cost as many bytes as the stream. They now stop at 20 MB/s and not at 160. A file system with a journal was not measured, and growing files may cost more there.

## Not taken

| option | why not |
|---|---|
| One gRPC thread at the sender | It saves 0.75 cores, but is then nearly full at the rated load. On a host that stole time its median was 69 ms against 28 |
| Acceptances ride with a later answer | The API promises an answer whenever a count moves. Since a receipt's note accepts too, I compute only a quarter fewer answers |
| Sending before the sender's sync, or saying *saved* before the note | Each gives up [a guarantee](ring.md#syncs) |
| `O_DIRECT`, a note of one page | No gain in the first table |

## What limits it now

- **The wait.** Four rounds of syncs are in series: the sender's three files, the receiver's log, its voucher and note, and the receipt's note. With those, and no CPU, the simulator adds 4.4 ms. The other 8 are threads and relays.
- **The sender's gRPC** has about 0.9 cores of work, and on a quiet machine takes 0.4 more, presumably for sleeping and waking. Half is the kernel's, for a read of each request and a write of each answer on a hundred sockets.
  Hashing is a tenth, and no other function has over 4%. Only fewer answers, or a server without tonic's layers, would change much.
- **Cost still falls too little with the load.** At a tenth of it the endpoints took 1.65 and 1.69 cores on a busy machine, against 1.72 and 1.80 before. A third is the syncs, whose number follows the packets'.
- Members read their appends through a buffer, since TLS asks for 4 KiB at a time. Those reads were 3.5% of all members' CPU, and the gain was within the noise.
