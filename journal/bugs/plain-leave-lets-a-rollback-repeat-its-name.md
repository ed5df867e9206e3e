# After the leave for plain clients, a rollback can pass for an earlier one

- **Found by** an independent test of [the fix](rollbacks-were-guessed.md), on real processes. It is older than that fix.
- **How it showed.** It takes an overrule without a known end, a backup, `--allow-plain-clients` and a second such overrule. The receiver's machine was then restored from that backup before the reset.
  The refusal was gone, and a gateway got new commands at positions that it had done.
- **Cause.** The leave erases the count of rollbacks, so the second has the same reused positions as the first.
- **Fix.** [Each rollback has a random id](../named-rollbacks-and-holders.md), and the leave is a flag of its own.
- **Test.** `a_rollback_after_the_leave_for_plain_clients...` in `testing/trial/tests/recovery/leases.rs` failed without the fix.

**Tried.** Beginning the count at a number that the epoch gives made this test and the real processes pass. By reading, that leaves two rollbacks with the same known end.
