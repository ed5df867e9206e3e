# A former leader kept a further stream's window in its status

**Found by** an independent storm of groups on real processes, in which the status did not return to 0.

**Cause.** The gauge was reset when a stream ceased to be served. A further stream still leads for a moment after that, and filled it again. If the window was full then, the member reported `window_full` until it led again.

**Fix.** The gauge is empty whenever the member does not lead.

**Test.** `a_member_that_has_lost_the_lead_no_longer_counts_a_further_streams_unsaved_messages`.
