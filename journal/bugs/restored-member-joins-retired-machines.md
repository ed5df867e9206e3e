# A restored member made a group with retired machines

**Found by** a review of the stated limits.

**How it showed.** Two members were replaced, one at a time, and ran on. The third had its data folder and configuration restored from before that. The three elected a leader,
which would accept messages that are never saved.

**Cause.** Only that folder and that configuration remembered the later roster.

**Fix.** So does the member's [label](../members-anchors.md). A member whose roster has keys that its label has seen retired helps no cold election, and its status says so.

**Test.** `a_member_that_is_restored_with_its_config_makes_no_majority_with_retired_machines` in `testing/trial/tests/groups/deposed.rs`.

**Cost.** None. A member whose anchor is restored too [cannot know](replaced-majority-accepts-what-is-never-saved.md).
