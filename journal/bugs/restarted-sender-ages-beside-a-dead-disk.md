# A restarted sender aged its only copy beside a receiver's dead disk

- **Found by** an independent test of the core, on real processes.
- **How it showed.** With `keep_seconds = 40`, the receiver ran for 50 s on a dead disk, and the sender restarted. Within 6 s of the new disk, both ends had pruned all 2,000 messages.
- **Cause.** The receiver says in its grant that its disk is dead, and a dead disk can grant nothing. The sender heard it, and so let its ages run.
- **Fix.** They stand still without a session, unless the sender's own disk fails.
- **Test.** `nor_does_that_count_at_a_sender_that_restarts_meanwhile` in `testing/trial/tests/recovery/pruning.rs` failed without the fix.
- **Cost.** Messages are kept longer by the time of each handshake.

**A sibling,** found by the same test. After a power cut, two members of a receiver group waited for the third for longer than `keep_seconds`. Both ends then pruned all 2,000 messages.
So could any restarted receiver that held its readers for a sender that was away. A receiver's ages now stand still without a leader, before its first session and on a dead disk.
`a_receiver_that_can_serve_nobody_ages_nothing` in `testing/trial/tests/groups/disks.rs` failed without that.
