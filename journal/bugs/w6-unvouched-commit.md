# A rewind deleted the last copy of a saved commit

**Found by** somebody who tried to break an earlier fix.

## How it showed

A backup of the receiver caught a commit before its second sync. The commit was saved, the sender restarted and pruned it, and the backup was restored.
The receiver dropped the commit, and reported it as lost.

## Cause

The sender could vouch for such a write only from its saved mark on. And had it done so, the adoption that follows would have hidden the write,
since no later mark ties it across the hole.

## Fix

The grant names the seam of the life that wrote the receiver's last position. A life writes one chain, so if the sender's checkpoint has the same seam there,
the write is the stream's. An adoption at the receiver first ties all that the receiver trusts.

A checkpoint remembers 65,536 seams. For an older commit the sender looks in its log, and if that is pruned, [both ends stop](n8-abandoned-history.md) and nothing is dropped.
Data from before there were seams has none. The sender then holds nothing that could tell this commit from one that the stream went on without, so it is still dropped.

## Test

`a_restored_receiver_keeps_an_unvouched_commit_that_the_sender_has_pruned` in `recovery/pruning.rs`, which failed without either half of the fix.
`..._from_before_the_senders_last_256_starts` failed while it remembered 256. `a_backups_last_commit_is_kept_after_more_starts_than_are_remembered` in `recovery/histories.rs` failed without the stop.

## Cost

Up to 5 more bytes in the receiver's status, within version 7.

**Attacked.** By reading only: equal seams at one position mean one life, and so one chain. Nothing broke here, but the doubt itself did not outlast [a second restore](w2-restored-twice.md).
