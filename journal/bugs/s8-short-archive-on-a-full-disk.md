# S8: on a full disk a short copy of the exclusions kept the sender from starting

**Found by** a tester of the operator's tools.

## How it showed

With one copy cut short, the start failed for lack of room, and advised deleting the evidence. So nothing was pruned.

## Cause

The start insisted on mending that copy.

## Fix

It goes on from the whole one, and a later start mends the other.

## Test

`a_short_copy_is_mended_only_once_the_disk_has_room` in `log/tests/archive.rs`, which failed without the fix.

## Cost

Until then those exclusions have one copy.

**Attacked.** With either copy short or missing, the sender started on a full disk. A later start made both whole again.
