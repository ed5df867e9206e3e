# T1: the test of an expired charter failed on busy cores

**Found by** the review of 96a3072.

**How it showed.** `an_old_or_broken_charter_changes_nothing_and_an_expired_one_stops_nothing` failed in 8 of 15 runs on two busy cores: it found `behind` in place of `expiring`, or the stream did not flow.

**Cause.** Two. The test demanded that `expiring` is the *first* finding, where a true one may come before it. And a stream that was once short of CPU stayed behind, which is part of [G3](README.md).

**Fix.** The test looks for `expiring` among the findings, and waits until only `behind` may come before it. It still demands that the stream flows afterwards.

**Test.** The same.

**Cost.** None.
