# A group did not name the last messages that it lost

**Found by** a review of [the members' anchors](../members-anchors.md).

**How it showed.** A sender group lost its data folders within 50 ms of accepting a message. It went on, and `unsaved_lost` lacked that message.
So it did if one holder lost its folder and the other was excused.

**Cause.** A message was accepted once it was committed, and the anchors noted that afterwards.

**Fix.** It is accepted once a majority's anchors have noted it, much as a single sender waits for its next write. A new leader gives no
count before its first commit marker. Batches still leave as soon as they are committed, so "saved" waits for nothing new.

**Tests.** `a_message_is_named_though_the_folders_go_the_moment_that_it_is_accepted` and the next, in `testing/trial/tests/groups/anchors.rs`.

**Cost.** "Accepted" takes one more sync, and up to 20 ms more under load. A sender's members sync a marker every 20 ms in place of 50, and after
each batch on a quiet stream. A new leader needs one more sync before it answers.
