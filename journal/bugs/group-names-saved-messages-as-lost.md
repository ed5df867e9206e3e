# A group named saved messages as lost

**Found by** an independent test of [the members' anchors](../members-anchors.md), which had brought it in.

**How it showed.** A sender group saved 1,000 messages, changed its leader, accepted 50 more and lost all its data folders. It named
positions 1 to 1,050 as `unsaved_lost`.

**Cause.** The last leader had written nothing that the receiver had, so the two histories could have parted anywhere.

**Fix.** The label also says where the earlier leaders ended, and those count, as they do for a rollback.

**Test.** `a_site_that_has_lost_its_data_folders_names_what_it_had_accepted`, in `testing/trial/tests/groups/anchors.rs`.
