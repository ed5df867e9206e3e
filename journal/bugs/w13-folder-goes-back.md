# W13, sequel: a folder that went back under a running end was called a whole copy

**Found by** the check of the promises, and by a tester of operations.

## How it showed

A data disk was mounted late, or dropped out and came back, or a backup was copied over a running end's folder. The log was refilled, and both ends said that there were two copies. After a restart and the loss of the other disk, the stream stopped as damaged or old.

## Cause

The small files were put back if they were gone or damaged, but not if they were intact and old. And the lock and the folder's syncs stayed with the folder that the mount had hidden.

## Fix

Each tending compares the checksum of each copy with that of the last store, and stores the value again if they differ. That is done only once the ends have agreed: under one that waits or has stopped, an operator may be restoring a better folder.
Nor is it done if the folder's generation is later than this end's.
If another folder has come to the path, the endpoint writes nothing there and starts again on it, unless it is empty. Then the lock and the syncs follow.

## Test

`a_folder_that_goes_back_under_a_running_end...` in `recovery/scrubbing.rs`, and `a_folder_that_takes_the_place_of_ours...` in `log/src/folder.rs`. Both failed without the fix. `a_later_folder_that_is_copied_under_a_stopped_end...` guards the other side.

## Cost

Sixteen small reads in each tending, and two `stat` calls for each change of a name and each sync of the folder. A late mount is a restart on another disk: what was only accepted is resent, and what the far end has pruned meanwhile is only in the files under the mount.

**Attacked.** The first cases pass, the lock follows a mount, and six storms with 50 mounts and copies under a running end held. Four ways were found, of which the first two come with this fix:

- A receiver's disk is mounted late, after the sender has pruned what came meanwhile. Its `ties` are replaced, so its intact messages are called lost, until the files under the mount point are put back too. Before, that took a live stream.
- A displaced end that is cut off still counts as agreed, and puts its old registers over a later folder. Beside an empty far end the stream then stops. If that log is pruned past its milestone, an overrule does not help.
- A slow copy can write an old, shorter value over the front of one that was put back. The checksum at the end stays, so it is never noticed.
- Exclusions that go back are appended to behind a gap, and the next start refuses them.

That was a first version, which also carried on in a folder that had been mounted. All four are mended, and the tester's scripts pass. Each has a test that failed before: `an_endpoint_starts_again_on_a_disk_that_is_mounted_late` in `plain/storage.rs`,
`nor_is_one_that_is_copied_under_an_end_that_was_displaced_unawares`, `a_shorter_value_that_is_written_over_the_front...` and `what_is_added_after_both_copies_went_back_is_found`.

**Attacked.** The second version passes the first cases, and 18 of late mounts: at both ends, beside an empty far end, of the anchors too, over unsaved messages, and with 55 starts on folders that came and went under load. Two ways are left, and both take a copy over a running end:

- A displaced end that is cut off still puts back each small file that a slow copy brings before the generation. With a pruned log and an empty far end, the stream then stopped in 5 of 13 runs, and in four an overrule did not help.
- Another stream's backup with a later generation is not undone, and both ends report two copies. After the loss of the other disk the stream stops. It did so before this fix too.

Both are narrowed. A checkpoint beyond this end's now counts like a later generation, and an end that finds either warns of one copy for as long as that is there. `nor_is_one_that_is_copied_under...` now copies file by file, and failed before.
The slow copy then passed 6 of 6. Under the other stream's backup the status now warns; that script empties the other disk all the same, and so still stops.
A small file that a slow copy brings before both of those is still put back. So stop an endpoint before its folder is restored.

**Attacked.** No false warning stayed after 109 faults between loads (kills, full disks, backups, and empty or old folders, also under a running end), 24 takeovers and 4 rollbacks.
But a checkpoint that is only further on now counts as later. So a longer backup of an abandoned history, or of another stream, is no longer undone when it is copied over a healthy idle end. That end warns. If it is then restarted, or the other disk is lost,
the stream stops (7 of 7; the version before passed 6 of 6). The next saved message mends the folder and ends the warning, and a shorter backup is still undone.
That is mended: a checkpoint counts as later only if this end's own leads to it (`so_is_one_that_gets_a_longer_backup_of_another_history`, which failed before).

**Attacked.** The longer backup of an abandoned history is undone at either end, and another stream's at the receiver. Four earlier cases of a folder that changes under a running end pass.
After a rollback, the disk of the longer history was mounted under either running end. Its checkpoint was left alone, and all its messages were read after an overrule. Nothing was found.

**Since format 4** a small file that is put back no longer hides a message, since [the hash chain](../old-files.md) makes up for old ties. `no_earlier_small_file_spoils_the_only_copy_of_a_pruned_log`
puts each back in turn, and all together, beside an empty far end: the stream goes on, and what was kept is read. An old floor had pruned positions reported as lost, so the anchor now has the floors too. They count until their positions are written again. For positions of formats 1 and 2, which have no seam, only a unit test shows that.
