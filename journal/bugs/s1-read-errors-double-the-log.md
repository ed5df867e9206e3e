# S1: a second of read errors doubled the log, and filled the disk for good

**Found by** the check of the promises.

## How it showed

One end's reads failed for 1 s. Its whole log was refilled beside the intact files, the disk filled, and no restart cured that.

## Cause

The scrubber counted only good bytes, so one slice took the rest of the pass for damaged. Nothing removed a segment that others covered, and pruning counts overlaps once.

## Fix

A slice ends at new damage. What [has turned out to be intact](w14-passing-read-error.md) is not written again. And a segment of which nothing could be read is removed once this start has written all of it anew, and the logs agree.

## Test

`read_errors_everywhere_do_not_double_the_log` in `recovery/scrubbing.rs`, which failed without the fix. In the finder's cases the log goes from 43 to 48 MiB, and the stream goes on.

## Cost

One more thing that deletes. A segment that was damaged only in part stays beside its mend until it is pruned.

## Sequel

A tester of the fix moved the files away until they were refilled, and put them back. The log had forgotten them, so they were never pruned. A segment whose file is not there to remove now keeps its place.
`mended_damage_neither_holds_pruning_up_nor_escapes_it` failed without that.

**Attacked.** Before the sequel, the finder's cases passed at both ends, and after two storms of read errors, removed files and kills, one disk alone gave every message. Power cuts were not tried.

A second tester let the reads fail for 20 s while a reader followed. Each refill failed to be read too, and was repeated: 5 MB became 37 MiB. Repeats now rest for 4 s, doubling to 64 (`keeper/repeats.rs`).
`a_disk_whose_reads_fail_is_not_backfilled_again_and_again` failed without that. A few copies still stay until they are pruned, and files that have gone count in `log_bytes` until then.

**Attacked.** At 68a8419, in 140 emulated power cuts at either end, 138 of them at the deletion of a segment, nothing was lost, also when that disk then stood alone. Files that were put back are pruned.

**Attacked.** Since the last sequel, the stream went on after 20 to 90 s of read errors, though up to 1,700 small files appeared meanwhile. With default segments the log reached 84 MiB for 37, against 346 at 6990b8f.
