# A rollback of groups named the whole stream

**Found by** an independent test of [the members' anchors](../members-anchors.md).

**How it showed.** The sender's leader changed after the backups, and all members were killed within 50 ms of its first saved
messages. Both groups were restored and overruled. That gave up positions 101 to 110, but `rolled_back` named 1 to 110. More than five changes of leader did the same.

**Cause.** Only the receiver's label had the new writer epoch, so nothing proved where the two histories part. A label also had room for just five earlier ones.

**Fix.** A leader's writer epoch is in its first label, which [a majority has before it takes a message](group-does-not-name-its-last-messages.md). A label
has 24 incarnations, as a single end's anchor has, and among them those whose messages are still unsaved.

**Test.** `a_rollback_names_no_more_than_it_gives_up_however_the_lead_has_changed` in `testing/trial/tests/groups/anchors.rs`.

**Cost.** 256 more bytes in each of a leader's statuses.

**A sibling,** found by an independent test of the core. A single sender that had restarted since the backups named the whole stream too, beside a receiver group. Its ancestry lacks its last incarnation,
so it did not take the receiver's label for its own history. It now does. `a_rollback_beside_a_receiver_group_names_no_more...` failed without that.
