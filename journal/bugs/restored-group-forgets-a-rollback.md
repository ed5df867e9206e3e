# A restored receiver group forgot that a rollback had refused its readers

- **Found by** an independent test of the core, on real processes.
- **How it showed.** After a rollback, and before the reset, the receiver group's data folders were restored or lost again. The refusal was gone, and a gateway got new commands at positions that its store counted as done.
- **Cause.** The members' labels gave the old log its reused positions back, but not the readers' records. So the next session brought no news.
- **Fix.** A leader that learns of a rollback from the labels marks the records, and commits those first. A name that was reset since goes on if the sender's copy says so, as at a new receiver.
  A rollback also counts after plain clients have been allowed, since that resets no gateway.
- **Test.** `a_rollback_is_announced_until_the_reset_although_the_receivers_folders_go_back_again` in `testing/trial/tests/groups/anchors.rs` failed without the fix.
- **Cost.** If the sender has lost its copy too, a name that was reset needs another reset.
