# The receiver missed one rollback, and took a crash for another

- **Found by** an independent test of the core, on real processes.
- **How it showed.** Both took an earlier overrule of the stop at which nobody knows where the stream ended.
  - Later the receiver's machine was restored whole, and positions 61 to 90 were rolled back. Its exclusive reader was given new commands from 61 without a reset, which a gateway would skip.
  - Or the sender restarted, and the receiver was killed during its next sync. Nothing was lost, but all gateways were refused and told to set their store back.
- **Cause.** The receiver knew a rollback by a change of the reused positions. After that overrule they had no end, and so never changed. For that case it compared writer epochs, which a restored
  anchor passes, and which differ after a restart of the sender.
- **Fix.** Each rollback changes the range. If it lies within, the last position moves by one; a range without an end counts down from `u64::MAX`. The comparison of epochs is gone.
  A number of its own would be plainer, but the receiver's status has no room, and format 4 fixes the anchor's layout.
- **Tests.** `a_rollback_among_the_positions_of_an_earlier_one...` and `a_crash_among_those_positions_is_no_rollback`, in `testing/trial/tests/recovery/leases.rs`, failed without the fix.
- **Cost.** One more position needs a mark after each such rollback.
