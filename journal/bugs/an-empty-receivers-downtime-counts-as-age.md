# The sender pruned the only copy for the receiver's downtime

**Found by** reading, and then shown by a story.

**How it showed.** A receiver lost its disk, and was down for longer than `keep_seconds`. As it came back empty, both ends pruned all 205 messages, after 3 s of its running time.

**Cause.** The sender judges the receiver's limit by its own ages, and an empty folder takes those over. They ran on while the receiver was down.

**Fix.** A sender's log ages only while the mesh hears the receiver. A follower has that from its leader.
Leaving out the time since the last message would not do: it misses earlier outages, and an idle stream would never age.

**Test.** `nor_does_the_downtime_of_a_receiver_that_comes_back_empty` in `testing/trial/tests/recovery/pruning.rs` failed without the fix.

**Cost.** A sender keeps messages longer, by as long as the ends were apart. It saves none meanwhile, so its disk needs no more room. The first 2.5 s of each outage still count.

**Attacked** by an independent test of the fix. A receiver that ran on with a dead disk was still heard. It now holds the sender's pruning while its probe fails, and the sender's log does not age while
that is held. `nor_does_the_time_that_it_has_run_on_a_dead_disk` failed without that.
