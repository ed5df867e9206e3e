# Restored groups gave saved positions away

**Found by** an independent test of the stated limits.

**How it showed.** The data folders of all six members were restored. The manual says that both ends then stop. They went
on, saved positions went to other messages, and fencing tokens went back.

**Cause.** A member kept nothing outside its data folder.

**Fix.** [Each member has an anchor](../members-anchors.md).

**Test.** `both_ends_stop_until_the_newest_folders_of_either_are_back` and
`an_overrule_names_what_is_rolled_back_and_no_epoch_comes_twice`, in `testing/trial/tests/groups/anchors.rs`.
