# Two gaps in recovery: a late fence, and saved data that was hidden

**In short.** Two rare faults were left in [recovery](stream-recovery.md). A sender that had died long ago could still
stop the only live one for good. And a message could be reported saved while a restarted receiver would hide it from
readers. Both had been found by reading, and written down as limits. Each was first reproduced as a hand-written
scenario in `testing/trial/tests/recovery`, where both failed as predicted, and then fixed.

A *clone* is a second sender, started from a copy of the first one's disk. Senders bid *ballots*, which are ordered by
their *epoch*. The receiver *promises* the stream to the highest and *grants* it a session, the two then *agree* on the
log, and a sender that sees a higher ballot than its own is *fenced*: it stops for good.
[stream.md](../crates/stream/README.md#the-handshake) has the steps.

## A dead clone could fence the only sender

A clone wins a promise, and a backup catches its agreement before the sync. The clone dies, the receiver restarts and
withdraws the promise, and the first sender carries on under its old, lower ballot. Now the clone's ballot comes back,
because the backup is restored or merely because a relay delivers the receiver's old status. That fences the sender that
has the only current copy. And our advice for a fenced sender was to empty its folder.

| option, weighed on paper | against it |
|---|---|
| Fence only on an agreement, not on a promise | The backup holds an agreement. And a dead clone's promise would block the stream without a word. |
| Fence only if the receiver has all that this sender saved | It mends the backup and not the delayed status. |
| Let the serving sender bid again, like a newcomer | It can tie with a true successor and win. Then one is fenced and the other has forked. |
| Have the receiver lift the ballot in its grant | No extra round trip, but it announces a ballot that is on no sender's disk. After one more lost disk, that status fences the next sender. |
| Newcomers bid two above, and a serving sender moves up by one, on a fresh grant only | Chosen. One more round trip, only after a withdrawn promise. |

Bidding two above leaves an epoch free for the serving sender to move into. The model check confirms that it is needed:
if newcomers bid only one above, it finds the tie, after 7.9 million states.

No rule can tell a dead clone's claim from a live one's, so a sender can still be fenced with nobody to succeed it. The
receiver has all that was saved at that moment, but may lose it later. So the way out had to be safe too:
`scree reinstate` clears the flag and keeps the log.

## Saved, and yet hidden from `allow_behind`

`allow_behind` lets a reader take what the receiver has while no sender can be heard. After a crash the receiver hides
from such readers any commit that lacks its [second sync](second-sync.md), until a sender agrees with it. But its grant
carried a receipt for that commit, and the sender reported it saved at once. Now the grant says that something is
hidden, and the receipt counts only after the doubt has ended on disk. That adds a round trip to such a restart, and
nothing to a running stream.

**Wrong guess.** I took that for the whole bug. I also added a check to the simulation, that every start on a current
disk shows all that is saved, and 4 of 20,000 seeds failed it (1903, 9316, 10135, 19059). I suspected a restore that was
reported as finished too early. The traces showed a second bug: a commit that failed on a full disk was written again in
a new file, and its first, unvouched copy put the saved one in doubt. A position that any file vouches for is now never
doubted. What I had suspected was possible too, so the status now warns of `only_one_copy` for as long as anything is
hidden.

## A test that failed now and then

`a_port_in_use` had failed once, and a clash with a parallel run was suspected. On two busy cores it failed 3 times in
150 with no other run, always because the port of its *previous* round was still taken. Tests run as threads, and a
child that another test has forked holds a copy of every socket until its `exec`. Each round now has ports of its own,
and free ports are found by connecting and not by binding: no failure in 500 runs. A clash with a parallel run was seen
later too, in another test, so each range is now reserved.
