# The status was good before a cut was reported

**Found by** `a_group_that_waits_goes_on_without_the_member_that_is_excused`, which failed once in some 65 plays. A story then showed this cause, which fits that failure.

**How it showed.** An excused member came back, and set aside a batch that the others lacked. For a moment it called its copy whole, without the warning `set_aside`.

**Cause.** Only the next tending lists those files.

**Fix.** After a cut, a member does not say that its copy is whole before that tending.

**Test.** `an_excused_member_names_what_it_has_set_aside_before_it_calls_its_copy_whole` in `testing/trial/tests/groups/wrong_folders.rs` failed without the fix.

**Cost.** Such a member counts as being refilled until its next tending.
