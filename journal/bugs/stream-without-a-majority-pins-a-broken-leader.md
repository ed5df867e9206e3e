# A stream without a majority kept a broken leader in place

**Found by** an independent test of several streams and groups.

**How it showed.** `control` was unserved for 40 s, although both other members could serve it.

**Cause.** A member counted a stream that nobody could lead towards its ability, so the sums tied.

**Fix.** A stream counts only if it has had a leader within 5 s, which outlasts an election.

**Test.** `a_stream_without_a_majority_does_not_keep_the_lead...` in `several_streams/groups.rs`.

**Cost.** None.
