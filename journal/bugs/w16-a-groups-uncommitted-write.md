# W16: a restored group showed `allow_behind` a write that it never committed

**Mended,** at a price for `allow_behind` readers after a power cut. It took all of this, in order:

1. A backup of a receiver's member catches a batch that its group never commits.
2. The sender's whole site is lost before that batch is sent again, so its positions go to other messages.
3. The receiver's whole site is later restored, and that backup wins the cold election.

Seeds 710,318 and 714,614 of `scree-trial --groups`, at b9a7c772, then stopped as forked. Before the ends met, `allow_behind` gave the dead batch.

**Cause.** A cold election commits all that it finds. A lone receiver syncs a second time to vouch for each write, and a group did not.

**The fix.** A cold receiver doubts all that nothing vouches for, as a lone one does. It hides that until a sender has agreed, and drops it if a later sender has other messages there.
The snapshot vouches, so no member compacts beyond what the leader trusts. So does a note, which the leader commits once no batch has come for 30 ms.

| option | cost |
|---|---|
| Only the snapshot vouches | A site that stops within a second of its last message withholds that message |
| A note when the stream rests. Chosen | A site that stops **in the midst of load** withholds what came after its last snapshot, about a second's worth, until it has met a sender. An empty sender will do. A sparse stream pays two more syncs for each message, after its output |
| Vouch for each commit in the next, and sign only for that | It would withhold nothing. *Saved* would wait for one more sync, and it needs a cheaper entry than a note. Not tried |

The tests are `a_restored_receiver_gives_up_a_batch_that_was_never_committed`, `nor_does_it_show_that_batch_before_it_has_met_the_sender` and
`a_site_that_loses_power_a_moment_after_its_last_message_shows_all_with_no_sender`.
