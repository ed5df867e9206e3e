# A file was pruned for its readable front, with the only copy of its end

**Found by** reading, and by the stream simulator's mishaps.

## How it showed

The receiver had lost its disk. A single sender with a retention limit started while the end of its open file gave read errors. Once those had
passed, 56 saved messages were lost for good.

## Cause

A start knows such a file only as far as it could read it. The receiver was given that part, so nothing in the file seemed to be owed.

## Fix

A file that the start could not read whole stays while the far end is owed anything, or while this end lacks a position that it must keep.

## Test

`a_file_whose_end_could_not_be_read_at_the_start_is_not_pruned_for_its_front` in `groups/wrong_folders.rs`.

## Cost

Such a file can outlast the limits. It holds up no others.
