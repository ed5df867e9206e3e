# One member on a wrong folder wiped the others

**Found by** an independent test of the groups.

**How it showed.** In a cold start, one member had a folder of another stream, or of the other end. It won, and the two good members
deleted their logs.

**Cause.** An election compared only terms and indices.

**Fix.** Each member's status names its stream, and members of different streams hold no election. `group_waits` says so. A start
refuses a folder whose stored roster is of the other end.

**Tests.** In `testing/trial/tests/groups/wrong_folders.rs`: `a_folder_of_another_stream_changes_nothing` and
`a_folder_of_the_other_end_is_refused`.

**Cost.** Such a group waits for its operator.
