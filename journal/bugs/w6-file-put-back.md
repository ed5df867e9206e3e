# A start deleted the longer version of a file

**Found by** somebody who tried to break an earlier fix.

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
A sealed file now counts only for the bytes that it has (`a_file_is_not_dropped_for_a_later_version_that_was_cut_short`, which failed before).

## Sequel: a version that had rotted

A later version that had rotted still won, and the intact one was deleted. So was a later open one that one start could not read.

A start now reads all versions of a file, the sealed ones past the page cache, and drops one only if each position that it claims was just read in a version that is kept and synced.
An unsealed one with a read error is never dropped. Those that remain are renamed `vN-NAME`, and the log holds them side by side, like any segments that overlap, until they are pruned.
So two versions also make up for each other's damage.

`a_file_is_not_dropped_for_a_later_version_that_has_rotted`, and the two tests of versions in `crates/log/tests/sectors.rs`, failed without this. It costs each start the reading of all files that have
several versions. Earlier programs ignore the new names. A sender that has an unsealed version with an unreadable end now stops, as it does for any such file.

**Attacked.** With real processes a lost range was cured by its files, also with rot in the later version or in both, and with the earlier backup copied over them. The `v1-` files lasted through three starts, and were pruned.
