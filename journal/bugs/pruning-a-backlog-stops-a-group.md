# Pruning a long backlog stopped a group

- **Found by** an independent test at the limits.
- **How it showed.** A named reader confirmed 10,000 log files at once. The lead passed from member to member, and commands waited over 40 s.
- **Cause.** One chore removed all that was due, with two synced writes for each file. A member's snapshots wait for the same worker, so the group's log reached its limit.
- **Fix.** A tending removes at most 128 files or 512 MiB, beside as much as the log has grown since the last. It raises the low watermarks once for all of them. The bound is not a time, since a store has no clock.
- **Test.** `a_long_backlog_is_pruned_in_many_short_chores` in `recovery/pruning.rs`.
- **Cost.** A receiver prunes at most 5 GB a second.
