# Two gaps in recovery: a late fence, and saved data that was hidden

Both had been found by reading and written down as limits. Each was first reproduced as a story in
`crates/trial/tests/recovery`, and both stories failed as predicted.

## A dead clone could fence the only sender

A clone wins a promise, and a backup catches its agreement before the sync. The clone dies, the receiver restarts and withdraws
the promise, and the first sender carries on under its old, lower ballot. Restoring the backup, or only delivering the old
status, then fences the sender that has the only current copy. The advice was to empty its folder.

| option, weighed on paper | against it |
|---|---|
| Fence only on an agreement, not on a promise | The backup holds an agreement. And a dead clone's promise would block the stream without a word. |
| Fence only if the receiver has all that this sender saved | It mends the backup and not the delayed status. |
| Let the serving sender bid again, like a newcomer | It can tie with a true successor and win. Then one is fenced and the other has forked. |
| Have the receiver lift the ballot in its grant | No extra round trip, but it announces a ballot that is on no sender's disk. After one more lost disk, that status fences the next sender. |
| Newcomers bid two above, and a serving sender moves up by one, on a fresh grant only | Chosen. One more round trip, only after a withdrawn promise. |

The model check confirms that the free epoch is needed: with a step of one it finds the tie, after 7.9 million states.

No rule can tell a dead clone's claim from a live one's, so a sender can still be fenced with nobody to succeed it. The receiver
has all that was saved at that moment, but may lose it later. So the way out had to be safe too: `scree reinstate` clears the
flag and keeps the log.

## Saved, and yet hidden from `allow_behind`

After a crash the receiver hides an unvouched commit until a sender agrees, but its grant carried a receipt for that commit, and the
sender reported it saved at once. Now the grant says that something is hidden, and the receipt counts only after the doubt has ended on
disk. That adds a round trip to such a restart, and nothing to a running stream.

**Wrong guess.** I took that for the whole bug. I also added a check to the simulation, that every start on a current disk shows all
that is saved, and 4 of 20,000 seeds failed it (1903, 9316, 10135, 19059). I suspected a restore that was reported as finished too early.
The traces showed a second bug: a commit that failed on a full disk was written again in a new file, and its first, unvouched copy
put the saved one in doubt. A position that any file vouches for is now never doubted. The early report was possible too, and
`only_one_copy` now shows while anything is hidden.

## A test that failed now and then

`a_port_in_use` had failed once, and a clash with a parallel run was suspected. On two busy cores it failed 3 times in 150 with
no other run, always because the port of its *previous* round was still taken. Tests run as threads, and a child that another test has
forked holds a copy of every socket until its `exec`. Each round now has ports of its own, and free ports are found by connecting
and not by binding: no failure in 500 runs. A clash with a parallel run was seen later too, in another test, so each range is now reserved.
