# W1, sequel: a crash stopped a matching pair of backups

**Found by** somebody who tried to break an earlier fix.

## How it showed

Both ends were restored from a matching pair of backups, and restarted during their first handshake. They then stopped as outdated.

## Cause

A folder that had joined the new generation was still held to the anchor's note from before the rollback, and the two no longer made a pair.

## Fix

The note is lowered to the log's end just before a folder joins.

## Test

`a_pair_of_backups_goes_on_after_a_crash_in_their_first_agreement` in `testing/trial/tests/recovery/standbys.rs`, which failed without the fix.

## Cost

One more sync after a restore.

**Attacked.** By reading only: the note is lowered only for a folder that has caught up. Nothing broke.
