# A resuming producer loaded a whole log file

**Found by** an independent test of the disks, and one of the clients.

## How it showed

With files of 1.5 GiB, two producers that resumed took the sender from 160 to 2,750 MB.

## Cause

A lookup kept all of a file, in order to go through it backwards.

## Fix

It keeps 40 bytes of each of that producer's messages, and at most 10 MB. The sender stays at 160 MB.

## Test

`a_lookup_goes_back_through_a_long_file_in_parts` in `recovery/clones.rs` checks the new path. Only the finder's case measures the memory.

## Cost

A file is read again for each 262,143 messages of that producer in it.
