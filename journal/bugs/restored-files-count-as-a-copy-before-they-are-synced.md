# Restored files counted as a copy before they were synced

**Found by** an independent test of the disks.

## How it showed

After `cp -a`, a good status, the loss of the other disk and a power cut, some 12,000 of 20,000 messages were gone.

## Cause

A start synced the folder and the open files, but not the sealed ones.

## Fix

A thread syncs them after each start. Until it is done the end reports one copy, and tells the far end that it may have holes, so that one keeps its own. It syncs up to 1,000 files singly, and beyond that the file system.

A sync that fails has [a sequel](failed-sync-and-files-that-do-not-open.md).

## Test

`test_the_files_that_a_start_finds_are_synced_before_they_count` in `tests/test_verdicts.py`.

## Cost

Up to 1,000 syncs in the background at each start.
