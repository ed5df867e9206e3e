# W16: a restored group showed `allow_behind` a write that it never committed

**Mended.** It took all of this, in order:

1. A backup of a receiver's member catches a batch that its group never commits.
2. The sender's whole site is lost before that batch is sent again, so its positions go to other messages.
3. The receiver's whole site is later restored, and that backup wins the cold election.

Seeds 710,318 and 714,614 of `scree-trial --groups`, at b9a7c772, then stopped as forked. Before the ends met, `allow_behind` gave the dead batch.

**Cause.** A cold election commits all that it finds. A lone receiver syncs a second time to vouch for each write, and a group did not.

**The fix.** A cold receiver doubts all that nothing vouches for, as a lone one does. It hides that until a sender has agreed, and drops it if a later sender has other messages there.
The snapshot vouches, so no member compacts beyond what the leader trusts. So does a *voucher*: once a batch is committed, the leader names its point, each member syncs that, and the receipt waits for a majority.
The winner of a cold election has heard from all members, and trusts the highest voucher that is in its log.

| option | cost |
|---|---|
| Only the snapshot vouches | A site that stops within a second of its last message withholds that message |
| A note when the stream rests. It was chosen at first, and narrowed promise P22 | A site that stops **in the midst of load** withholds what came after its last snapshot, about a second's worth, until it has met a sender. An empty sender will do. A sparse stream pays two more syncs for each message, after its output |
| Trust what a majority's disks are found to hold | It needs no sync, and is wrong. Two backups can catch a write before either sync, and one lost disk leaves a saved batch on a minority. Before the second write no disk differs from one that never committed |
| A voucher in the log, or in the next batch's header | Segments and their recovery know only entries with positions, and a note takes two syncs and a rename. Under load the receipt would also wait for the next batch |
| **A voucher in a small file of its own, outside the log** | It withholds nothing. *Saved* waits for one more sync and one more round trip between members. The next batches are synced side by side with it, so a slow disk carries as much as before |

The tests are `a_restored_receiver_gives_up_a_batch_that_was_never_committed`, `nor_does_it_show_that_batch_before_it_has_met_the_sender` and
`a_site_that_loses_power_a_moment_after_its_last_message_shows_all_with_no_sender`, with `so_does_one_that_loses_power_and_a_minority_of_its_disks_under_load`.
