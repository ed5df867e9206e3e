# One stream's downtime counted as age

**Found by** an independent test of several streams and groups.

**How it showed.** The receiver ran for longer than `keep_seconds` without one stream, whose disk had died. Within 4 s of the repair both ends pruned 5,000 unread messages.

**Cause.** The sender's ages paused by the far *site's* silence, and the site answered in the mesh. The simulator fed each machine its own stream's silence, which the daemon never did, and so hid this.

**Fix.** The sender [earns its ageing time](../ageing-by-attendance.md) from the answers of that stream's receiver. No machine is told of the mesh any more.
By reading, ages also ran at either end whenever its writes failed, and at a sender that was stuck before its watch began. Both exceptions are gone, and by default nothing ages.

**Test.** `several_streams/ageing.rs` on real processes, and `a_sender_whose_writes_fail_does_not_count_the_receivers_downtime` in `recovery/pruning.rs`. The trial's `Expiry` now counts only the time in which a receiver served.

**Cost.** An idle stream sends a question and an answer every 30 s. The sender keeps its copy up to a minute longer.
