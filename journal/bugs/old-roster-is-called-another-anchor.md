# The status blamed an anchor for an old roster

**Found by** an attack on the groups.

**How it showed.** An end that refused a group under an earlier charter said that its key had served with another anchor.

**Cause.** One flag stood for both refusals.

**Fix.** The report tells them apart, and each has its own words.

**Test.** `the_far_end_remembers_the_roster_through_a_restart_and_refuses_an_earlier_one` in `testing/trial/tests/groups/deposed.rs`.

**Cost.** None.
