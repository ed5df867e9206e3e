# W7, sequel: the sender could not read a batch that it had synced

**Found by** the trial, on new seeds.

## How it showed

Seed 9400483. The sender's disk had failing syncs, a kill and a power cut, and no rot. Its next start held 162 and 167, but not 163 to 166, which the receiver had already had.
The receiver's disk had just been emptied, so the stream stopped and named those positions.

## Cause

A failed sync lost the entry that should have covered an old trailer. The next record began in that trailer's last byte, which by chance was the record's first. So the trailer was
still valid, and the scanner stepped over it and over the record's start. The header of a record that was given up could hide later ones in the same way.

## Fix

The scanner steps only over an intact record. After any other entry it looks on from the next byte.

## Test

The two tests in `crates/log/src/record.rs`, and the seed. All failed without the fix.

## Cost

A search of 36 bytes for each entry without a body, and of the body of a damaged record. No format changes.

**Attacked.** 6,400 torn commits with entries in their payloads gave nothing wrong. But where a disk had lost the write of a sector, the search found an old trailer inside the last record, which then passed for a
torn tail. Entries without a body no longer count inside a damaged record (`an_old_trailer_in_the_body...`, which failed without that).

**Attacked again,** with that mend. 100,000 runs of five starts each, with failing syncs, full disks, crashes and power cuts, lost no commit and showed no damage, and a bit that was then flipped in each file
never passed for a torn tail. The scanner from before both mends fails on the 31,360th. The suite keeps 40,000 (`no_run_of_failed_writes...` in `crates/log/tests/log.rs`).
