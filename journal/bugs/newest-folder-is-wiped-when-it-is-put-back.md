# Old or empty members had the newest one delete its log

**Found by** an independent test of the groups.

**How it showed.** An operator put the newest folder back at one member, and 8,000 of its 10,000 saved messages were deleted. The same
happened to volumes that were mounted late, and to an excused member that returned.

**Cause.** Members elect a leader before the far end has agreed with their log. So old or empty disks gained terms among themselves,
beat the true log in the next cold election, and reset it. A recovery epoch could also reach a receiver ahead of the checkpoint
that it had to adopt.

**Fix.** A cut [sets aside](../setting-aside.md) what it takes. Elections compare [ranks](../ranking-logs.md) first, and a leader
without a recovery epoch makes way for a higher one. The sender grants an epoch only once the receipt covers what is saved.

**Tests.** In `testing/trial/tests/groups/wrong_folders.rs`: `the_newest_folder_of_one_member_ends_a_stop_whether_or_not_the_others_restart`
and `members_that_start_before_their_volumes_are_mounted_lose_nothing_that_was_accepted`. In `testing/group-sim`:
`an_excused_member_that_returns_before_the_far_end_has_agreed_brings_its_history_back`. The order of epoch and checkpoint has no test of its own.

**Cost.** Disk space for what is set aside, and one round trip after a restored receiver's adoption.
