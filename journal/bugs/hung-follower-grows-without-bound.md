# A follower whose background job hung kept every entry in memory

**Found by** an independent test of the groups.

**How it showed.** One read of the scrubber never returned, and the follower's memory grew with the stream.

**Cause.** Compaction shares that worker, and only a leader had a bound on its log.

**Fix.** A member that cannot compact takes no entries beyond the leader's bound. Any other takes them, since it may need a new term's
entries in order to compact. The status shows the member as behind, and its upkeep as hanging. It rejoins when the job ends or it restarts.

**Test.** `a_follower_that_cannot_compact_stops_taking_entries_until_it_can`, in `testing/group-sim`.

**Cost.** One hung read takes that member out of the majority, as a dead disk does.
