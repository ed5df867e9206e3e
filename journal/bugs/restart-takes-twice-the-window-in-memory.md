# A restart took 2.7 times the window in memory

**Found by** an independent test of the disks.

## How it showed

With 1,000 MB unsaved, a start peaked at 2,690 MB.

## Cause

It held each batch from the log and from the ring, each within the buffer that it was read into.

## Fix

It copies each batch out of its buffer, and the ring shares the log's. The same start takes 1,090 MB.

## Test

`a_start_holds_a_record_once_if_the_log_has_it_too` in `crates/log/tests/ring.rs`.

## Cost

One more copy of what a start reads.
