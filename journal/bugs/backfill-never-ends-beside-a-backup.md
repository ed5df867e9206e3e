# A backfill never ended beside an old backup

**Found by** an independent test of the operator's tools.

## How it showed

A disk with the room that the guide asks for was restored from a backup whose messages had since been pruned. The backfill and then the stream stood still.

## Cause

Old files are due once enough newer ones follow. The backfill tried to write up to 8 MiB at once, for which there was no room, so none ever followed.

## Fix

Any backfill that fails is tried again with half as much. Only those that a named reader waited for had been.

## Test

`nor_does_a_backup_whose_messages_have_been_pruned_since` in `recovery/pruning.rs`.

## Cost

None.
