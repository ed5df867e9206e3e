# Recovery: one handshake for every kind of start

**In short.** An endpoint cannot tell a current disk from a backup, relays replay whatever they have seen, and somebody
may start a second sender from a copy of the first. So no start trusts its own disk: each begins with the same
handshake, in which the two ends compare logs. The choices below were made by argument, and the losing options were not
built. They were then attacked with the fault simulation in `testing/trial`, which found the five mistakes at the end.
[Two more gaps](fencing-and-doubt.md) were closed later.

In the handshake a sender bids a *ballot*: an *epoch*, which is a counter, and its *life*, a random number for this run
of the process. The receiver *promises* to heed no lower ballot, and the two then *agree* on where the log stands. A
sender that has been outbid is *fenced*, and stops for good. [stream.md](../crates/stream/README.md#the-handshake) has the steps,
and [the glossary](glossary.md) the other terms.

## The choices

**Saved counts after a restart.** Each producer is told how many of its messages are saved. That count must never go
back, even if the receiver has been rolled back meanwhile. Syncing each receipt at the sender would put a third sync
before every "saved". Instead a restarted sender stays silent until all on its disk is saved again. That costs the time
to deliver its backlog, once for each start.

**Retransmission.** The mesh layer already retransmits, and loses data only around a restart. So the stream has no
scheme of its own: on a gap or a long silence it starts a new session, which is the code that every start runs anyway.
The silence was a mistake, and [no longer counts](slow-transfers.md).

**Holes.** An old disk, an empty one and a flipped bit all end as a range that the log does not hold. One mechanism
refills them, and it is the same at both ends.

**Producers' counts.** To skip a resent message, the endpoints remember each producer's last number. A table on disk
would bound memory for any number of names, but put a lookup on the path of every new producer, and make a checkpoint a
set of files. They are in memory, by a 16-byte hash, up to a stated limit.

## What I got wrong

- **I assumed that whatever a receiver's disk holds is part of the stream.** A backup reads the page cache, so it can
  hold a batch that a power cut then took from the original. If the sender's disk is replaced next, the stream goes on
  without that batch, which is now a *dead branch*. Restoring the backup then stopped the stream (seed 8186), or made a
  restarted sender drop accepted messages in favour of the dead branch (seed 6277). Comparing the epochs of the two last
  batches does not decide which is right, since a later sender can resend and save older batches. Both ends now sync the
  ballot under which they last agreed, the receiver first. And the receiver does not put the end of its log into a
  checkpoint until a sender has agreed with it. A restart takes one more round trip if there was no backlog.
- **I stopped counting a hole as missing as soon as the far end said that it had pruned it.** A crash forgot that, and
  readers were told of a loss (seed 2110). Worse, such a hole could lie above this end's checkpoint, where the next
  start needs it (seed 5879). The *floor*, the position up to which the stream is pruned, now counts only once it is
  synced, and never passes the checkpoint.
- **Two pieces of news could swap places.** "I lack that" travels with the data, and "I have pruned that" in the
  endpoint's status. The first overtook the second, and pruned data was reported lost (seed 7889). The first now carries
  the floor too.
- **I fenced any outbid sender that had won a session.** Suppose that both ends had stopped because both folders were
  empty, and the receiver's backup was then restored. The backup had promised a higher ballot, and so fenced the only
  sender for good. Now only a sender that has served is fenced.
- **A backup can also catch a promise before its sync.** The original disk lost that promise. A sender on an old disk
  then bid the same epoch with a lower life, and restoring the backup fenced that sender, the only one (seed 7689).
  Letting a sender that has served bid again was rejected on paper: it could race a true successor, and both would be
  fenced. Syncing twice does not help, since the original must keep what the backup must ignore. A restarted receiver
  now withdraws a promise that led to no agreement, and names its epoch, so that nobody bids it a second time.
