# A returning group dropped accepted messages without naming them

**Found by** an independent test of the operator's tools.

**How it showed.** A sender group came back to a site whose three disks held two messages that its successor had never seen.
It went on without them, and `unsaved_lost` was empty.

**Cause.** After a cold election the log may end in batches that were never committed, so their loss stopped nothing. The
cold leader did name them, but the leader of the next recovery epoch is a new machine, and knew nothing. The same held for
`rolled_back`.

**Fix.** What a leader gives up is a note in the log, ahead of the adoption that drops it. If [the members'
anchors](../members-anchors.md) show that the batches were committed, the group stops as a single end does.

**Test.** `a_site_that_returns_with_accepted_messages_stops_and_names_them` in `testing/trial/tests/groups/anchors.rs`, and
`a_site_that_returns_names_what_its_successor_never_saw_whoever_leads` in `wrong_folders.rs`.
