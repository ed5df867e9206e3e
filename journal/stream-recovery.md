# Recovery: one handshake for every kind of start

An endpoint cannot tell a current disk from a backup, relays replay whatever they have seen, and a sender may be cloned.
These choices were made by argument, then attacked with `crates/trial`. The losing options were not built.

**Saved counts after a restart.** They must never go back, even if the receiver has been rolled back meanwhile. Syncing each
receipt at the sender would put a third sync before every "saved". Instead a restarted sender stays silent until all on its disk
is saved again. That costs the time to deliver its backlog, once for each start.

**Retransmission.** The port already retransmits, and loses items only around a restart. So the stream has no scheme of its
own: on a gap or a long silence it starts a new session, which is the code that every start runs anyway.

**Holes.** An old disk, an empty one and a flipped bit all end as a range that the log does not hold. One mechanism refills
them, and it is the same at both ends.

**Producers' counts.** A table on disk would bound memory for any number of names, but put a lookup on the path of every new
producer, and make a checkpoint a set of files. They are in memory, by a 16-byte hash, up to a stated limit.

## What I got wrong

- I assumed that whatever a receiver's disk holds is part of the stream. A backup reads the page cache, so it can hold a batch
  that a power cut then took from the original. If the sender's disk is replaced next, the stream goes on without that batch.
  Restoring the backup then stopped the stream (seed 8186), or made a restarted sender drop accepted messages in favour of the
  dead branch (seed 6277). Comparing the epochs of the two last batches does not decide it, since a later sender can resend and
  save older batches. Both ends now sync the ballot under which they last agreed, the receiver first, and the receiver does not
  checkpoint a tail until a sender has agreed with it. A restart takes one more round trip if there was no backlog.
- I excused a hole as soon as the far end said that it had pruned it. A crash forgot that, and readers were told of a loss
  (seed 2110). Worse, the excused hole could lie above this end's checkpoint, where the next start needs it (seed 5879). The floor
  now counts only once it is synced, and never passes the checkpoint.
- "I lack that" is an item, and "I have pruned that" a status. The first overtook the second, and pruned data was reported lost
  (seed 7889). The item now carries the floor.
- I fenced any sender that had won a session. After "both folders are empty", restoring the receiver's backup then fenced the only
  sender for good, since the backup had promised a higher ballot. Now only a sender that has served is fenced.
- A backup can also catch a *promise* before its sync. The original lost it, a sender on an old disk bid the same epoch with a
  lower life, and restoring the backup then fenced that sender, the only one (seed 7689). Letting a sender that has served bid
  again was rejected on paper: it could race a true successor, and both would be fenced. Syncing twice does not help, since the
  original must keep what the backup must ignore. A restarted receiver now withdraws a promise that led to no agreement, and
  names its epoch, so that nobody bids it a second time.
