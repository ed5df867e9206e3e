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

**Attacked.** Folders from three times, each started or not, gave the latest version at both ends. A later version whose copy had broken off still won by its name, and the intact one was deleted.
A sealed file now counts only for the bytes that it has (`a_file_is_not_dropped_for_a_later_version_that_was_cut_short`, which failed before). **Open:** a later version that has rotted
still wins, since a start reads no sealed file and the log holds one version of each. `..._that_has_rotted` is expected to fail. The backup that the earlier version came from is not touched.
