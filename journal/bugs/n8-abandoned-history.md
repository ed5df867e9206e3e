# N5, N8: an end that was restored from an abandoned history was believed

**Found by** the check of the promises.

## How it showed

Both disks had once been rolled back, and the stream had gone on. One end was then restored from a backup of the history before that. If it was the longer, the current end adopted it,
and saved positions changed with both ends healthy. If it was the receiver's and the shorter, readers got its messages until a refill met the fork.

## Cause

A checkpoint was handed over because its position was higher. Only the refill compared histories, later, and only at the edges of what it wrote.

## Fix

The end that is ahead first looks for the other's mark in its log, and stops both if it has another there. Nothing has been overwritten by then, so emptying the wrong folder is a cure.
A refilled batch that overlaps one that is held must equal it.

That says nothing once the place is pruned. But two histories can part only where a sender started. So each life opens its first batch with a random *seam*, and a checkpoint
keeps the last 65,536. An end adopts no checkpoint whose seams differ from its own up to its own mark (`seams.rs`).

## Test

`recovery/histories.rs`, whose two tests failed without the fix.

## Cost

The sender's status carries its mark while it is behind. A handover waits for the reading of one segment. A seam takes 13 bytes in a batch and 49 in a checkpoint.
The earlier version would drop seams, so [the folder is now format 3](format-3.md). Histories that parted before the upgrade, or more than 65,536 starts ago, are compared only by the log.
The sequels refuse both where that is pruned.

**Attacked.** With the first bound of 256 seams, a sender that had crashed that often let a reader get the abandoned history (`..._and_many_starts`, which failed then).
A checkpoint grows only by the starts that there were, to 3 MB at most.

## Sequel: more starts than are remembered

A folder from over 65,536 starts ago, whose end the other log had pruned, still passed for true. No chain of seams can mend that: a digest of the forgotten ones
cannot be checked against a prefix without the seams between. So the end that is ahead now stops both (`Stop::TooOld`) when neither its seams nor its log know the other's mark.
Nothing is overwritten, and an empty folder is a cure.

`an_abandoned_history_does_not_pass_for_true_after_more_starts_than_are_remembered` failed without this. It writes the seams into the checkpoints, and does not play each start.
The cost is that a true backup of that age is refused too, and that the statuses have one more kind of stop.

## Sequel: a fork from before format 3

Such a folder was still believed, so that a backup from before the upgrade could be restored beside a log that prunes. Nothing of the fork is left, so it cannot be told from a true one. But it can be refused:
the same stop now applies to any mark that has no seam and that the other log does not hold. `scree reinstate --overrule` at the receiver takes the folder all the same.

`an_abandoned_history_from_before_there_were_seams...` was expected to fail before. The cost is that a true backup of that age needs the operator's word (`a_true_backup_from_before_there_were_seams...`).

**Attacked.** A true backup of 96a3072 beside a pruned log stopped at either end, and went on after an overrule at the receiver. A real fork of that age was not played.
