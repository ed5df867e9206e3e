# An emptied sender group believed a restored receiver group

**Found by** an independent test of the stated limits.

**How it showed.** In one outage the sender lost all its disks, and the receiver's folders were restored. A Kafka group was
told an old offset, and a saved position went to another message.

**Cause.** A group always said that it had run since it last had the whole stream.

**Fix.** It says so only from its first established session after a cold election. Its members'
[anchors](../members-anchors.md) also show the restore.

**Test.** `a_group_that_has_restarted_does_not_vouch_for_a_site_that_has_lost_its_anchors`, in
`testing/trial/tests/groups/anchors.rs`.

**Cost.** If most of a group restarts while the other site is being replaced, both ends stop until they are overruled, as
single ends do.
