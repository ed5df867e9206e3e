# An old rollback was announced again at a new receiver

**Found by** independent tests of the core and of the operator's tools.

**How it showed.** Long after a rollback, the receiver moved to a new machine. Exclusive readers were told that the stream had been rolled back, and to set their stores back. That repeats commands.

**Cause.** A new anchor took the sender's copy of the reused positions for news.

**Fix.** The sender says if the last receiver had heard of them. Those readers are then treated as after any lost site, and still need a mark at such positions.

**Test.** `a_rollback_is_announced_once_although_the_receiver_later_moves` in `testing/trial/tests/recovery/leases.rs` failed without the fix.

**Cost.** A third value for one byte of the sender's status.
