# The allowed names could outgrow a group's snapshot

**Found by** an independent test of the core, by arithmetic. It was not played.

**How it would show.** With all pools of producers' names full, each member would panic as it compacts its log.

**Cause.** The pool for Kafka's producers was added to the checkpoint, and the bound of a snapshot stayed at 256 MiB.

**Fix.** It is 320 MiB.

**Test.** The compiler compares the two bounds, in `crates/stream/src/transfer.rs`.

**Cost.** None.
