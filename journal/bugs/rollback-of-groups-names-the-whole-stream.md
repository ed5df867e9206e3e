# A rollback of groups can name the whole stream

**Found by** an independent test of [the members' anchors](../members-anchors.md). It is open, for lack of time.

**How it showed.** The sender's leader changed after the backups, and all members were killed within 50 ms of its first saved
messages. Both groups were restored and overruled. That gave up positions 101 to 110, but `rolled_back` named 1 to 110.

**Cause.** Only the receiver's label has the new writer epoch, and its ancestors do not reach the sender. So nothing proves where the
two histories part, and the sender names too much.

**Not yet tried.** The first batch of each term could wait for the sender's commit marker, at the cost of one sync in each failover.

**Test.** `tests/open_bugs/groups/rollback-of-groups-names-the-whole-stream.py`.
