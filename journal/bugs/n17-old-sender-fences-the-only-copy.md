# N17: a sender with an old folder fenced the only copy

**Found by** the check of the promises.

## How it showed

A displaced sender had met a receiver that had lost its disk, and both had stopped. The newest sender was started, as the stop asks, and began to refill the receiver. The one that had stopped then outbid it,
adopted the receiver's checkpoint and fenced it. Both ends reported two copies and a loss, and retiring the fenced machine would have destroyed the only copy.

## Cause

A life that had stopped was barred only if its promise was withdrawn, and not if it was outbid. And any newcomer could take the stream in the midst of a refill that it could not carry on.

## Fix

A life that has stopped gets no further promise once another has won one.

A claim also names the generation of its folder. If that is older than the receiver's anchor, and the receiver has holes, the claim waits until those are filled or the refill has stood still for 5 s (`receiver/deferral.rs`).
That covers a restart of either, and any standby.

## Test

`a_sender_that_has_stopped_does_not_take_the_stream_from_a_later_start` and `an_old_sender_takes_over_only_once_the_receiver_has_been_refilled` in `recovery/standbys.rs`. Both failed without the fix.

## Cost

12 bytes in a claim, within version 8. A sender on an old or empty disk waits 5 s if the receiver has holes too, and for the whole refill if another sender is giving it.

## Sequel: a pause of 6 s, or a narrow link

A tester of the fixes paused either end in the refill, or gave it links on which one batch takes over 5 s. The old sender then took over and fenced the only copy, as before.

No wait tells a pause from a death, so the takeover must not depend on one. The grant now names the first and the last position that the receiver lacks. A sender that lacks any of that, and sees that another machine has served since,
stops and says so. The other takes the stream back when it is heard again.

`an_old_sender_does_not_fence_one_that_is_paused_in_a_backfill` failed without that, and the tester's three cases pass.

It costs 16 bytes in a grant. If the newer machine is really gone, and the receiver's holes with it, the live stream now waits for `scree reinstate --overrule`. A standby that can fill the holes needs none,
nor does the machine that served last if it has lost its folder. A copy of that machine's anchor passes for it, and damage that the receiver has yet to find cannot count. The last sequel mends both.

**Attacked.** With real processes it held beside a sender that had stopped, when both started at once, through a restart of either end or the relay, and under a live backlog. The wait of 5 s did not: a pause of 6 s of the receiver or of the newest sender had the only copy fenced, and so had links of 200 kbit/s, on which one batch takes longer. All three pass since the sequel.

**Attacked.** The sequel's three cases pass. But at c5cdbcb the old sender still fenced the only copy if the receiver's anchor was new: for a round trip after a new machine had adopted the checkpoint, or after a start without the anchor in the refill (3 of 3 each). Its folder has joined the newest generation by then, and only its anchor was compared. Also, while the old sender stops, the receiver says so for 5 s as if it were the stream's stop. That ends its readers, with the advice to overrule (4 of 4).
Both are mended. The receiver's folder now shows too that another sender has served, by its generation or by going further than this machine has written. That stop has its own words, and the receiver does not share it.
The same test has these cases, and failed before.

The same tester named two relatives: a standby that has pruned what the receiver lacks, and one whose backup has holes, beside an empty receiver. Both now stop too
(`a_standby_sender_that_has_holes_or_has_pruned_fences_no_whole_copy`, which failed before).

**Attacked.** At 17df709 those cases pass. The stop also held through restarts of the old sender or the receiver, and the newest sender took the stream back after a pause or a death.
But **an old sender with an unsaved backlog still fenced the only copy**, if that backlog reached the end of the receiver's hole (4 of 4, with every anchor in place; backlogs of 0 and 100 stopped).
By reading, its dead batches pass for what the receiver lacks, and after the adoption has cut them it judges by an inventory from before the cut.
Also, a sender that has stopped and is left running takes over at the receiver's next restart, once the refill is done. That lost nothing that was saved.
The backlog is mended: a sender now counts only what the adoption would keep, and a current folder whose batches are to be cut knows by that alone that it was overtaken. The cut also leaves the keeper's inventory at once
(`an_old_sender_with_a_backlog_does_not_fence_the_only_copy`, which failed before).

**Attacked.** At 3642f34 the cases with a backlog pass, and so did 48 drawn ones with real processes. The old sender had a backlog of up to 9,000, on a kept, damaged, restored or empty folder, or without its anchor.
The receiver was empty, old or short of files, the newest sender was paused or dead, and the other two were restarted meanwhile. The old one stopped each time, every saved message was read, and the stream went on by itself.
But [the stop could strike the only sender there is](n17-only-sender-overtaken.md).

## Sequel: a fence that is not final

A sender with a copy of the last one's anchor still fenced the only copy. So did any successor, if the receiver's copy had damage that nobody had found.

**Cause.** Each fix so far had the newcomer guess what the other machine holds. It cannot: a clone with that anchor hears and holds just what the machine itself would after losing its folder, and that one must go on.
Only the fenced sender knows what it has.

**Fix.** So it decides (`sender/vigil.rs`). It refuses every request at once, as before, but stays in the mesh until the receiver's status says that each end has all that the other can give. That status then names the lost spans in turn.
If it has any of those positions, it lifts its fence, and its process starts again and bids as any other start would. Each such return mends something or finds its own copy damaged, so two machines cannot take turns for ever.
The stop above stays, since it spares readers a false report of a loss.

**Test.** `a_sender_with_a_copy_of_the_last_ones_anchor...`, which was expected to fail, and the two `a_fenced_sender_takes_the_stream_back...` in `recovery/standbys.rs`.
`a_fenced_sender_with_the_only_copy_starts_again...` in `plain/storage.rs` has real processes. All failed without the fix.
In 1,200 simulated storms of up to three senders, with copied anchors, deleted files and emptied receivers, no two took turns. Five ended in a stop, where the stream had no sender but fenced and outdated or overtaken ones.
Nine ended with a loss of what a sender had whose fence was final. In the three that were read, it had been final before that loss.

**Cost.** One byte in a grant, for which a partly received checkpoint is now counted in pieces. The endpoints speak version 9.
Two senders are in the mesh for as long as the successor's refill lasts, so this needs [the port's handling of twins](n40-two-senders-without-the-fast-router.md). With real processes, 60 MB at 100 Mbit/s took 6.1 s beside the fenced sender and 5.8 s without.
With the fast router off that was 20 s and 9 s. Without that handling it took 31 s, and with the router off it did not end in 90.
Readers are told of the loss until the fenced sender is heard, and producers must go back to it. What it had sent and never heard a receipt for does not count.

**Attacked.** The fenced sender mended the loss after unfound damage, a cloned anchor, many lost spans, a pruned successor, and two machines that each had a part. Nine storms of three senders, with 82 returns, lost nothing. But a sender of a given-up history lifted its fence in vain and ended readers, and the restart failed if the program's file had been replaced.

**Attacked.** A tester of the fixes had a fenced machine of an abandoned history lift its fence, since it compares only positions. Its handshake stops, but the receiver passed that on and ended its readers.
A receiver that has been serving now keeps a newcomer's stop to itself for 2 s, and for as long as its last sender is waiting (`a_stray_sender_of_an_abandoned_history_ends_no_reads...`, which failed before).
On a path with a longer round trip that was too short, and a second tester showed it without the fast router (4 of 4). Such a machine still holds the stream up for 5 s at each of its starts, as any stray one does.
A sender whose program had been replaced could not start again, and now runs the one that it has. No test shows that.

## Sequel: readers are never told of a stray's stop

**Cause.** The receiver went by time alone. But a claim has the generation of its machine's anchor, and that shows whether another machine has served since.

**Fix.** If one has served this life of the receiver, its readers go on for as long as the stray holds the session, as in any outage of the sender. A stop of the machine that served last ends them as before.

**Test.** `nor_does_it_beside_one_that_is_slow_to_claim` in `recovery/histories.rs`, now with a pause of a minute, failed without the fix. In the tester's case the reader goes on.

**Cost.** If the last sender is dead, and its successor has a new or old anchor and stops, the running receiver's readers wait and get no error. Both statuses and the producers are told.

**Open.** The receiver's status still says *stopped* after 2 s, until the current sender is heard (10 s in that case): `nor_does_the_receivers_status_show_its_stop` is expected to fail.
No wait can mend that, since a slow sender is like a dead one, and beside a dead one the status must show the stop (P30). A stray with a copy of the current anchor, or with another stream's folder, still ends readers after the 2 s.

**Attacked.** A tester of the last sequel ran the stray without the fast router, beside a live and a dead sender. Readers went on, got no dead message, and a read to the end waited.
But a restart of the receiver beside a stray that was left up still ended readers with its stop, also with the fast router (4 of 4 runs, within four restarts). A new life has served nobody, and so takes the first claimant's word.
That is mended: a restarted receiver goes by its anchor, if its own folder is current (`nor_does_it_if_it_is_the_first_to_reach_a_restarted_receiver`, which failed before). The tester's case passes. The cost above now holds for it too.
On an old or empty folder it tells its readers after the 2 s, since that stop may well be its own.

**Attacked.** The case of the restart passes on real processes: a reader went on through ten restarts, with the fast router and without. With the current sender dead, a receiver that restarted beside the stray kept its readers waiting, and went on when that sender was back.
On an empty folder, or one of the abandoned history, it ended them with a stop, as said above. No reader got a dead message. Nothing new was found.
