# A start deleted the longer version of a file

## How it showed

A receiver was restored from a backup, and lacked what the sender had pruned. The operator put that range's file back from a later backup, as the manual says.
The next start deleted it. A whole backup that was copied over the folder lost the same range, whether the file was open or sealed in it.

## Cause

Of two files with one salt, a start kept the shortest sealed one, on the belief that a file is first sealed and then only cut. But a start on a backup seals
a file that the original went on to write.

## Fix

A start keeps the version with the most bytes: those in a sealed file's name, which a cut leaves alone, or those that an open file vouches for. Only among equals does the shorter win.
What the longer one adds must still be tied by its marks.

## Test

`a_file_that_is_put_back_is_not_dropped_for_a_shorter_version_of_itself` in `recovery/mixtures.rs`, which failed without the fix.

## Cost

A start that finds an open file beside a sealed version reads the open one. No format changes.
