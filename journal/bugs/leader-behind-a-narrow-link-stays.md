# Open: a leader whose own link is narrow keeps the lead

**Found by** a review of the fix for [a leader without a path](leader-without-a-path-never-hands-over.md).

**How it shows.** Only the leader's link to its relay is policed to 40 KB/s. The stream crawls, although either follower has a wide link.
Nothing is lost, and `scree group handover` cures it.

**Cause.** Members compare which links answer, and not how wide they are. A follower sends nothing that would measure one.

**Not tried.** A leader could yield after a minute of lateness even if the links are the same. But every overload and every attack would then
cause handovers, each of which restarts the mesh's warm-up. That has to be weighed in the drills first.

**Test.** `tests/test_leaders.py::test_one_members_narrow_link_does_not_hold_up_the_stream` is expected to fail if that member leads.
