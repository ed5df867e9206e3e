# A large open file went unscanned for minutes

**Found by** an independent test of storage.

## How it showed

With files of 512 MiB, rot in the open file was still unknown after 110 s, and was lost with the other end's disk.

## Cause

The scrubber read the zeros of both preallocated files to their ends before it looked at any record.

## Fix

The newest file's records have a timer of their own, and a rate that gets through a full file in 30 s. The zeros get a share of each tending, and nothing waits for them.

## Test

`the_zeros_of_a_large_open_file_do_not_hold_up_the_check_of_its_records` in `store/scrubber.rs`.

## Cost

The open file is read twice a minute however large it is, which is up to 140 MB/s with files of 4 GiB.
