# A published growth barred the start after a lost disk

**Found by** an independent test of the upkeep.

**How it showed.** A single sender lost its data disk between the publication of its growth and its restart. It refused to
start, and asked for an earlier charter that it could not be given. Moving the anchor aside gave up 100 accepted messages.

**Cause.** A start under a group's charter had to be a member's, and a member has no use for the anchor's ring.

**Fix.** Such a start is rehearsed first. If it would give anything up, the endpoint runs alone, as it did until it went
down.

**Test.** `a_lone_end_that_loses_its_disk_after_it_has_heard_of_its_group_catches_up_alone`, in
`crates/scree/tests/plain/groups.rs`.

**Cost.** The start at which an end grows reads its log twice.
