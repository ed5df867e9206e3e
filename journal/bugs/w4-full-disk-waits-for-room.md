# A full disk waited for an agreement that needed room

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

None. An anchor that is new and lies on the full disk itself still needs a few kilobytes to be freed by hand.

**Attacked.** Three stalls are left, each with an expected failure in `recovery/pruning.rs`. None loses anything, and each waits for room to be made by hand.

- A new anchor on the full disk cannot take the promise to a freshly started sender (`a_full_disk_is_cured_although_it_has_to_take_a_new_anchor`).
- A full receiver that restarts beside a freshly started sender holds its readers for a backlog that it cannot store. A reader that has yet to read can then confirm nothing
  (`a_full_receiver_serves_its_readers_after_both_ends_restart`).
- A restored receiver fills, and the sender dies before its list of refused readers has come. No confirmation is taken without that list, and the failed write bars the next session
  (`a_restored_receiver_that_fills_before_it_has_the_refusals_is_cured`).
