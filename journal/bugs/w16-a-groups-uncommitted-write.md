# W16: a restored group shows `allow_behind` a write that it never committed

**Open.** It breaks the second half of P22 for groups, and gives a wrong answer.

It takes all of this, in order:

1. A backup of a receiver's member catches a batch that its group never commits.
2. The sender's whole site is lost before that batch is sent again, so its positions go to other messages.
3. The receiver's whole site is later restored, and that backup wins the cold election.
4. Before the two ends meet, a reader sets `allow_behind`.

The reader then gets messages that were submitted, but not those that the stream has at these positions. No other reader can see them.

**Cause.** A cold election commits all that it finds. A lone receiver syncs a second time to vouch for each write, and a group does not.
So its disks cannot tell a saved write from a dead one.

**What is mended.** Seeds 710,318 and 714,614 of `scree-trial --groups`, at b9a7c772, met the first three, and stopped as forked. A cold receiver now keeps its snapshot until a sender has agreed,
and goes back to it as a lone one drops a write in doubt. The test is `a_restored_receiver_gives_up_a_batch_that_was_never_committed`.

| option for the rest | cost |
|---|---|
| Hide all after the snapshot until a sender has agreed | After a site's power cut, with no sender, up to a second of saved messages is withheld. That breaks the first half of P22 |
| Vouch for each commit in the next, and sign only for what is vouched for | *Saved* waits for one more sync, though readers need not. It needs a cheaper entry than a note. Not tried |

The test `nor_should_it_show_that_batch_before_it_has_met_the_sender` is expected to fail.
