# `publish` at the new machine shut out a running sender

**Found by** an independent test of the operator's tools.

**How it showed.** An evacuation was published at the spare, without `--force`, while the old sender ran. The command exited with 0, and the old sender went on accepting messages that were never saved.

**Cause.** The guard compared the file with the spare's own charter, which already had the change, and so found nobody to ask. Nor could it have asked: no node heeds the roll call of a key that it does not know.

**Fix.** An endpoint whose installed charter is ahead of its log first calls its neighbours' roll, if the file may withdraw a key. It refuses if one answers calls, lacks the change, and does not reply within 8 s.
Neighbours that do not answer at all bar nothing, so an endpoint that is cut off can still be told of a withdrawal.

**Test.** `is_not_published_at_a_spare_that_could_not_hear_a_running_sender_object` in `crates/scree/tests/plain/procedures/evacuation.rs` failed without the fix.

**Cost.** At such a machine `publish` needs `--force` even if the old one is gone. A corrupt neighbour can make any endpoint with an unpublished charter need it. The guide publishes at the other end, where nothing changes.

**Attacked.** An independent test showed that a dead relay barred a withdrawal at a receiver that had its charter by hand. The guard went by each neighbour's last answer ever.
That is mended, and `is_published_beside_a_dead_relay...` failed before.
It also got past the guard at a spare whose only relay was as new. The far end must now reply too, if the file may have enrolled all the neighbours (`is_not_published_at_a_spare_whose_relay_is_as_new`).
