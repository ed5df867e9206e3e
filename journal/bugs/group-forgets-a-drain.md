# A group forgot a drain, or brought back one that was undone

**Found by** independent tests of the stated limits and of the operator's tools.

**How it showed.** A drained member came back on an empty disk, took the lead, and accepted a message that the evacuation
left behind. A single sender forgot its drain as it grew. A member's backup brought back a drain that had been undone.

**Cause.** The order was a file on each member's disk, and a single sender's was in an anchor that growth does not read.

**Fix.** It is a note in the group's log, which growth takes from the anchor. A file of format 4 counts until the log has
such a note, and a leader that has one proposes it.

**Test.** `testing/trial/tests/groups/drains.rs`, and `a_member_that_loses_its_disk_gets_the_order_back` in
`crates/scree/tests/plain/draining.rs`.

**Cost.** A group without a leader can be neither drained nor opened.
