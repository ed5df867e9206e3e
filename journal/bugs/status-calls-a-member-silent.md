# The status called a member silent that had named its fault

**Found** by an independent test that followed the manual into production.

**How it showed.** Root restored a backup at one member, which then could not open `main`. Its admin address said so, but `scree status` with all three addresses said only that it did not answer.

**Cause.** The leader passes on the findings of the members that it hears, and the command added the others' only if the leader had found nothing.

**Fix.** If the leader misses a member, the command adds that member's first critical finding, other than the lack of a leader. The runbook has the `chown` and a check.

**Test.** `the_status_passes_on_why_a_member_cannot_open_main`.

**Cost.** While a member's machine is silent, the status takes a second longer.
