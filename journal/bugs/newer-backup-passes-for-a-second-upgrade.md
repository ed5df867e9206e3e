# A newer backup passes for a second upgrade (open)

**Found by** an independent test of the core, which attacked [this fix](second-upgrade-of-a-group-stops-beside-left-anchors.md).

**How it shows.** A member is upgraded on an older backup, and later restored from a newer one of 0.4.0. It refuses to start, as if an upgrade had been taken back,
though a backup of any age should do. Nothing is lost.

**Cause.** `check_member_has_not_gone_back` takes the recovery epoch of the folder that it upgrades for the group's. The newer backup has a later one.

**Fix.** None yet, for lack of time. The refusal says to keep the anchor and start on an empty folder.

**Test.** `tests/open_bugs/limits/newer-backup-passes-for-a-second-upgrade.py` is expected to fail. Its control passes.
