# A silent member held up the readers of a group that had started without the sender

**Found by** an independent test of the readers. It came with [an earlier fix](retired-group-draws-clients.md).

**How it showed.** Each `scree read --allow-behind` took 7 s.

**Cause.** Such a leader is a last resort, and a client took one only after all other addresses had answered or failed.

**Fix.** It waits 1 s for them. It still moves to an admitted end that answers later.

**Test.** `a_silent_member_keeps_no_reader_from_a_group_that_has_started_without_the_sender` in `crates/scree/tests/plain/groups.rs` failed without the fix.

**Cost.** Such a read still takes 1 s. If the live end needs longer to answer, a read with `--allow-behind` can be served by a retired one that is listed beside it.
