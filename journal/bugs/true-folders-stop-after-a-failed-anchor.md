# The true folders stop after the receiver's anchor has failed (open)

- **Found by** the trial of groups, with seed 920257 at a45c3773. It was not tried on real processes.
- **How it showed.** The stream stopped as `Unvouched` with each true folder back. Nothing is lost, and an overrule ends it.
- **Cause.** The receiver's log had 32 messages and its anchor 29, and that anchor then failed through three sessions. The sender group was put on older folders, and took the receiver's checkpoint at 32.
  Both anchors then have one generation and different ends, so the receiver's counts as put back. Beside a restored sender, that is a stop.
- **Why it stays.** A receiver's anchor that really was put back gives the same handshake, in each field that the rule reads. The group's labels know where the stream ended, and could vouch alone.
  But that would also admit a sender whose machines were restored whole, labels and all, beside such a receiver, and give saved positions away. So that was not built.
- **Test.** `a_restored_group_goes_on_although_the_receivers_anchor_has_failed_meanwhile` in `testing/trial/tests/groups/anchors.rs` is expected to fail.
