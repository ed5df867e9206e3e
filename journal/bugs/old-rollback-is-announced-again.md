# An old rollback was announced again at a new receiver

**Found by** independent tests of the core and of the operator's tools.

**How it showed.** Long after a rollback, the receiver moved to a new machine. Exclusive readers were told that the stream had been rolled back, and to set their stores back. That repeats commands.

**Cause.** A new anchor took the sender's copy of the reused positions for news.

**Fix.** The sender says if the last receiver had heard of them, and its copy of the confirmations has the names that were reset. Those readers are then treated as after any lost site, and still need a mark at such positions.

**Test.** `a_rollback_is_announced_until_the_reset_although_the_receiver_moves` in `testing/trial/tests/recovery/leases.rs` failed without the fix.

**Cost.** A third value for one byte of the sender's status.

**Attacked** by an independent test of the fix. At first it let every name go on, so a gateway that had yet to be reset skipped commands. The test has both cases.

**A sibling,** found by the same test. A second rollback set confirmations back to where the first had begun, so a gateway repeated commands after its reset. The sender now tells a receiver whose anchor is current
where this one begins. `a_second_rollback_takes_back_no_confirmation...` failed without that. [A restored receiver group](rollback-at-a-receiver-group-takes-back-confirmations.md), or a crash within that handshake, goes by the first, and refuses a reader that could repeat commands.
