# A replaced majority accepts what is never saved

**Found by** an independent test of the stated limits. The accepting is a limit of any system. The messages now have [a way in](../salvage.md).

**How it showed.** Two of a sender's three members were cut off, taken for lost and replaced. They ran on, and accepted a message
that was never output.

**Why they must accept.** Those two see exactly what a majority sees whose line is down, and that one must accept until its
window is full. No message tells the two cases apart. A lease would end either that promise or the replacement of a site that is
really lost, since the successors would have to wait for machines that never answer.

**A wrong guess.** We held that the message could not be delivered later, since its position has gone to another and its producer may have
resent it. It needs no particular position, and its producer's name, number and checksum tell a resend. `scree salvage` submits it from either old member's folder.

**What holds.** The message is never called saved, since the receiver gives a replaced roster no session. It stays on the old disks.
If those come back into service as a site, the group [stops and names it](returning-group-drops-accepted-messages.md). A single one
of them [sets it aside](../setting-aside.md) and reports it.

**Tests.** `testing/trial/tests/groups/salvage.rs`, `testing/trial/tests/groups/deposed.rs`, `a_site_that_returns_with_accepted_messages_stops_and_names_them` in
`anchors.rs`, and `an_accepted_message_that_the_stream_went_on_without_is_kept_and_reported_until_its_file_is_removed` in
`wrong_folders.rs`.
