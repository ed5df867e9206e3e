# A receiver group returned to a restored sender without a stop

**Found by** an independent test of the operator's tools.

**How it showed.** The group moved, the sender's machine was backed up, and more was saved. Both then went back. Nothing stopped, and saved positions went to other messages.

**Cause.** The labels were compared with the sender's anchor by their epoch, which a move of the receiver does not raise.

**Fix.** A label has its generation. One from before a session that the sender has confirmed vouches for nothing.

**Test.** `labels_that_have_missed_a_session_vouch_for_nothing` in `testing/trial/tests/groups/anchors.rs` failed without the fix.

**Cost.** 12 bytes in a label.
