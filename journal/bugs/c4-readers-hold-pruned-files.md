# C4, sequel: readers that took no answers kept pruned files open, and filled the disk

**Found by** a tester of the clients.

## How it showed

Twelve stalled `scree read --follow` each held a deleted segment. The receiver's disk filled, and nothing was saved until they were killed.

## Cause

A reader kept its file open while it waited for its client. So did the check of marks, the giver of a refill and the scrubber.

## Fix

A cursor closes its file after each piece of work, and keeps the offset.

## Test

`a_reader_that_takes_no_answers_keeps_no_pruned_file_open` in `plain/storage.rs`, which failed without the fix. The finder's case passes.

## Cost

One `open` for each batch that a reader takes. That was not measured by itself.

**Attacked.** The finder's case passed. Eight stalled readers held no pruned segment open, got the right messages, and were then told that the next was pruned.
