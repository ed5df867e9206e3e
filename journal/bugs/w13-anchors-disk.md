# W13, sequel: an idle endpoint was "healthy" while its anchor's disk took no writes

**Found by** a tester of the operator's tools.

## How it showed

The anchor's disk was remounted read-only. The status stayed *ok* until the next message could not be saved.

## Cause

Each commit needs both disks, and only the data's was probed.

## Fix

The probe tries both, and names the folder that fails.

## Test

`test_an_idle_endpoint_is_not_healthy_if_only_its_anchors_disk_is_bad` in `tests/test_watching.py` failed without the fix. The tester's script passes.

## Cost

One more sync every 2 s.

**Attacked.** It held at both ends: a read-only disk was reported within 6 s and cleared by itself, and one without room or inodes raised no alarm and stopped nothing. An anchor's folder that is unmounted and removed under a running endpoint was not reported. A disk that hangs was not tried.

That folder is made again on the file system beneath, which may be the data's. The probe now sees the change of device, and warns of it as `anchor_moved` until the next start, since the first disk may have missed some notes
(`an_anchor_that_has_left_its_disk_is_reported` in `plain/storage.rs`, which failed before).

**Attacked.** At both ends the charter's note was back within 6 s after the anchor's files or folder were removed or its disk was unmounted, and the old charter was refused. The unmount raised `anchor_moved`.
