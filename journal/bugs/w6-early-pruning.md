# W6: the sender pruned early, and a rewind could delete the last copy

**Found by** the review of 96a3072.

## How it showed

A drill found a position "no longer kept" at less than half of `keep_bytes` from the end. The rest was found by reading, and then shown by tests:

- A receiver on a backup dropped all past its checkpoint, also what was saved and what the sender had pruned.
- A sender with a lower limit pruned what an emptied receiver was still being refilled with.
- Seen in the same drill later: an emptied receiver held its readers for a backlog beyond `keep_bytes`, and pruned it meanwhile.
- A damaged sender advised emptying its folder while the receiver's was old or empty.

## Cause

The size counted the unsaved backlog. The rewind was older than the second sync, and doubted more than it had to. Neither pruning nor the advice looked at what the receiver lacked.

## Fix

Only whole segments of saved messages count, and overlaps once. A rewind drops only a write that nothing vouches for, and not even that if it is in the sender's chain; the model does the same as to the first.
While the receiver lacks saved messages, the sender keeps all that the receiver's limits would. Neither end prunes while readers are held for a catch-up, and the receiver
then waits as long again, up to a minute, unless its disk fails. A new stop, `OnlyCopyDamaged`, says to keep the folder.
[stream.md](../../crates/stream/README.md#what-deletes) lists all that deletes.

An unvouched commit from before the sender's saved mark is kept [if the seams vouch for it](w6-unvouched-commit.md).

A sender whose accepted messages are damaged stays stopped beside an old or empty receiver. Those messages may have been saved and read, no disk has them, and going on
would give their positions and their producers' numbers to others. `a_damaged_sender_goes_on_with_an_empty_receiver` is expected to fail.

No fix is possible. In `no_disk_shows_whether_the_damaged_messages_were_read` a reader has had them in one world and not in the other, and both folders and both anchors are the same, byte for byte.
A receiver's anchor that outlasts its folder can show that they were not read, unless it is a standby's copy. Even then, going on would drop accepted messages, which a sender does not do by itself beside a current receiver either.
So the choice is the operator's. The guide now has a way to give up just the damaged end, and `an_operator_can_give_up...` follows it.

## Test

In `recovery/pruning.rs`: `a_backlog_does_not_count...`, `a_backlog_beyond_the_limit...`, `a_restored_receiver_keeps_a_saved_tail...`, `the_sender_keeps_what_an_emptied_receiver...` and
`a_damaged_sender_does_not_ask...`. Each failed without the fix.

## Cost

The sender's log can exceed `keep_bytes` by its window and one more segment, and by what the receiver would keep for as long as that is being refilled.
After a catch-up the receiver's can exceed it by the backlog and by a minute of the stream. The statuses have one more kind of stop, which an older receiver cannot read.

**Attacked.** Each removal, renaming and truncation was held against the list. Three more deletions of a last copy were found and mended:
[a file that was put back](w6-file-put-back.md), [a sender's backup](w6-backup-pruned-before-it-mends.md) and [an unvouched commit](w6-unvouched-commit.md).
[Mixed folders](w6-mixed-folders.md) could also make pruning early.
