# A full disk waited for an agreement that needed room

**Found by** somebody who tried to break an earlier fix.

## How it showed

Two stalls, both caused by the waits that W4 and W5 added. In each, no confirmation and no limit freed the disk.

- A disk had filled under an earlier version, which left no room for the `generation` file. No session could be anchored.
- A full receiver restarted, and got a sender's batches but not the status that goes with them. That sender died, and the failed write kept the next session from beginning.

## Cause

The receiver took confirmations and pruned only once it had heard that the session was anchored. The sender pruned only once the receiver had its backlog,
which it sends only when anchored.

## Fix

The receiver does both as soon as it hears that the logs agree, which precedes every batch and needs no new file. A sender whose disk fails before it is anchored
does not wait for the backlog. It still keeps all that the receiver lacks and would keep.

## Test

In `recovery/pruning.rs`: `a_disk_that_an_earlier_version_has_filled_is_cured` and `a_full_receiver_is_cured_although_it_got_a_dead_senders_batches...`, which failed
without the fix. `a_full_disk_is_cured_by_a_confirmation_whichever_ends_restart` passed before it too.

## Cost

None.

**Attacked.** Three more stalls were found, and are mended below.

## The sequel

**How it showed.** A new anchor on the full disk could not take a promise. A full receiver that restarted beside a new sender held its readers for a backlog that it could not store, so they could confirm nothing.
A restored receiver filled before the list of refused readers had come, and its failed write barred the next session, which would have brought that.

**Cause.** In each, something that pruning waits for needed room.

**Fix.** Each data folder has a `reserve`, which a start makes from the room of the old spare. It makes way whenever a ballot, a generation, a checkpoint, a floor or an alarm finds the disk full, and takes back
what is left. A backlog can be far larger than any reserve, so the two waits behind one are gone: the receiver lets no batch come before it has the list, and if it is full of what a named reader has yet to confirm, and its folder is undamaged and current by its anchor, it serves readers.
It still names no end of the stream before it has the backlog.

**Test.** `a_full_disk_is_cured_although_it_has_to_take_a_new_anchor`, `a_full_receiver_serves_its_readers...` and `a_restored_receiver_that_fills...` in `recovery/pruning.rs`. All were expected failures before.
`an_old_or_damaged_receiver_holds_its_readers...` guards the other side. The first form of this fix overlooked damage, which seed 10019424 showed.

**Cost.** 1 MiB in each data folder. One more round trip at the start of a session, if the receiver lacks the newest list.

A backup whose anchor was restored with it passed for current, if it had all that the sender's checkpoint had, and served the front of the stream before the rest was stored.
The sender now [notes each receipt](n11-dead-history-before-a-checkpoint.md), and sees that it is old (`a_full_receiver_holds_its_readers_although_its_anchor...`, which failed before). Room must still be made by hand if the anchor's own disk is another and is full, if another program takes the reserve in the moment that it is spent, or if a checkpoint has grown by more than it.

**Attacked.** With real processes on a tmpfs, either disk or both were filled 32 times, with up to three restarts each, some with the anchor on that disk or with few inodes. Reading and confirming cured each. No other program competed for the room.

**Attacked.** With the note of receipts, a disk that also held the anchor was filled 43 times, at either end, with and without restarts. Reading and confirming cured each within 3 s.
