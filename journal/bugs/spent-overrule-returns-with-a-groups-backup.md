# A group's backup brought back a spent overrule, and forgot a rollback

**Found by** an independent test of the core.

**How it showed.** Two groups were backed up between an overrule and their next session. Restoring that backup later rolled back 200 saved messages without a stop.
And if the backup of a rollback was put back a second time, a reader without a mark was served at reused positions, and skipped 100 messages.
A restored group also dismissed a single end that had got a new anchor since the backup.

**Cause.** A group keeps in its log what a single end keeps in its anchor, so orders and demands on clients went back with the data folders.

**Fix.** A label now has the reused positions, the demand for bookmarks and the far end's anchor id. A leader whose log is older than a label takes those over, and voids the orders
that the log had before it met that label (`GroupReach::remind`). The stop's id includes the label's generation, so the id of one restore does not fit the next.

**Tests.** `an_order_that_was_spent_does_not_come_back_with_a_backup`, the next, and `a_restored_group_knows_the_anchor...`, in `testing/trial/tests/groups/anchors.rs`. All failed without the fix.

**Cost.** A label grows by 29 bytes.

**Attacked** by an independent test of the fix. An order that came back with a whole machine still released the far group, which stated its log's generation. It now states its labels'.
`an_order_in_an_image_gives_up_nothing...` failed without that.
