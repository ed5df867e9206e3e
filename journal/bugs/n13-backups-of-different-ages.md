# N13: backups of different ages passed for a matching pair

**Found by** the check of the promises.

## How it showed

Both ends were restored, from backups that were taken at different times with no restart between them. The guide says that the stream then stops. It went on, and gave saved positions to other messages.

## Cause

Two folders of one generation counted as a pair that somebody had chosen, however far apart their logs were.

## Fix

They are a pair only if the receiver's log ends among the sender's unsaved batches, as it does at any one moment. Otherwise both stop until a current folder turns up, or the operator overrules it.

## Test

`backups_of_different_ages_are_no_pair` in `recovery/standbys.rs` failed without the fix.

## Cost

Such a restore now takes `scree reinstate --overrule`, as the guide always had it.

**Attacked.** With real processes, backups 1.5 s apart stopped both ends in either order, a matching pair went on, and the overrule worked. A sender's backup that is taken before its next checkpoint, within a second, still paired with the receiver's from before those messages. That stops too, now that the sender notes each receipt.
