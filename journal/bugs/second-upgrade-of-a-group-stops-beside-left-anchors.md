# A second upgrade of a group stops beside the anchors of the first

**Found by** an independent test of [the members' anchors](../members-anchors.md). It is open, for lack of time.

**How it showed.** Groups were upgraded, taken back to their backups and the earlier program, and upgraded again without removing the
new anchors. `scree check` passed, and both ends stopped. An overrule lost nothing, but the receiver then refused plain clients.

**Cause.** The labels of the first upgrade outrank the log, just as they would if a backup had been restored by mistake. The stop is
right for all that the members can know, but `scree check` does not foresee it for a member.

**Test.** `tests/open_bugs/groups/second-upgrade-of-a-group-stops-beside-left-anchors.py`.
