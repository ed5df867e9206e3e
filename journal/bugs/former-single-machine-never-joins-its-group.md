# A former single machine never joined its group

**Found by** an independent test of the operator's tools.

**How it showed.** The machine that an evacuation had left became a new member, with a new key, an empty data folder and its old anchor. It ran as a second single endpoint, and the group never elected.

**Cause.** A single end's anchor beside an empty folder was taken for that of the end that is growing, which must first catch up alone.

**Fix.** Only the first seat can be that end. Any other retires such an anchor, and keeps its ring.

**Test.** `a_machine_that_was_once_the_lone_end_joins_on_an_empty_folder` in `testing/trial/tests/groups/storage/growth.rs` failed without the fix.

**Cost.** None.
