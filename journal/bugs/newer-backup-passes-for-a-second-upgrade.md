# A newer backup passed for a second upgrade

**Found by** an independent test of the core, which attacked [this fix](second-upgrade-of-a-group-stops-beside-left-anchors.md).

**How it shows.** A member is upgraded on an older backup, and later restored from a newer one of 0.4.0. It refuses to start, as if an upgrade had been taken back,
though a backup of any age should do. Nothing is lost.

**Cause.** `check_member_has_not_gone_back` takes the recovery epoch of the folder that it upgrades for the group's. The newer backup has a later one.

**Fix.** The member also notes the recovery epoch of the first leader that it meets. That is the latest of all members' folders, also after a cold election.

**Test.** `a_member_that_was_upgraded_on_an_old_backup_takes_a_newer_one` in `plain/versions.rs` replaces the finder's script, which was an expected failure.

**Cost.** None. A backup that is later than every folder which the upgrade has seen still looks like one that was taken back.
