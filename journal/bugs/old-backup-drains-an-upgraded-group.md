# A backup of 0.4.0 drained an upgraded group

**Found by** an independent test of the operator's tools.

**How it showed.** One member was restored from a backup that had been taken during a drain. Once it led, it drained the whole group.

**Cause.** The file of format 4 counted for as long as the log had no order, and a group that is upgraded while open never logs one.

**Fix.** The file counts only while no member has a label, and until its member has seen the group go on in this format.

**Test.** `a_file_of_format_4_in_a_backup_drains_no_group_that_has_gone_on` in `testing/trial/tests/groups/drains.rs`.

**Cost.** None.
