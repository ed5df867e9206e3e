# A full receiver could grant no session

**Found by** the trial's story of a full receiver, when other work changed its dice. It was not tried on real processes.

**How it showed.** With 3 seeds of 30, a sender that had restarted stayed `catching_up`, so no lease and no Kafka commit could make room.

**Cause.** A batch that finds no room is taken back, since no session begins while one may yet turn up. That was not done if the batch fitted and the entry that vouches for it did not.

**Fix.** The records and that entry are one write, which is taken back as a whole.

**Test.** `a_full_receiver_meets_a_sender_that_has_restarted` in `recovery/pruning.rs` now plays 30 seeds.

**Cost.** None.
