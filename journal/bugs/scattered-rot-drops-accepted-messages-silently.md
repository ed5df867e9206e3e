# Scattered rot dropped accepted messages silently

**Found by** an independent test of the groups.

**How it showed.** Each of a sender's three disks had four bad bytes in a different part of the backlog, and all restarted.
About 5,900 of 10,010 accepted messages arrived, and the status was good.

**Cause.** Each start deleted all that followed its damage, and no finding said so.

**Fix, in part.** A start [sets those batches aside](../setting-aside.md), and `set_aside` names them. **They still do not arrive.**
For that, a damaged member would have to fetch its missing entries from a peer before it votes, and then go on with its own.

**Test.** `what_follows_a_batch_that_is_damaged_everywhere_is_kept_and_reported`, in `testing/trial/tests/groups/wrong_folders.rs`.

**Cost.** Disk space, until an operator removes the files.
