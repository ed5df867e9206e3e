# A full receiver held the reader that had to make room

**Found by** an independent test of the disks, and one of the operator's procedures.

## How it showed

A receiver that was full of unconfirmed messages was restored from a backup, or was a group and restarted. It held its reader until it had
the sender's backlog, for which only that reader could make room.

## Cause

Only a single receiver on a current folder, beside a single sender, was excused from the backlog.

## Fix

A full receiver serves what it has, and names no end, once it has all that either anchor has seen output. If its own anchors are lost or old, it goes by the
sender, which now says how much can have been saved also to an old folder.

## Test

`a_restored_receiver_serves_its_readers_once_it_is_as_full_as_it_was` in `recovery/pruning.rs`, and the two that follow it.

## Cost

None. One that may lack saved messages still holds its readers, as is promised of an old disk. That takes a sender that has restarted too, since a running
one hands over its checkpoint. A reader with `allow_behind` can confirm, which makes room.
`so_it_is_by_any_other_reader` is expected to fail. Serving that reader would have an old disk answer before it has caught up, so this stop stays.
