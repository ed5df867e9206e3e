# The backup of a member that lags passes

**Found by** an independent test of [the fix for a member that is cut off](backup-of-a-cut-off-member-passes.md). **Open.**

**How it shows.** A follower's line carries 1 Mbit/s, or drops long packets. Six backups in six exited with 0, with at most 689 of 10,000 messages. They printed those positions rightly.

**Cause.** `is_current` in `crates/group/src/replica/mod.rs` is set once after a start, and `crates/endpoint/src/watch/backups.rs` takes it for having caught up.

**Next.** Answer once the member has synced what its leader had committed at the question. No fix has been tried. `tests/open_bugs/operator/backup-of-a-lagging-member-passes.py` is expected to fail.
