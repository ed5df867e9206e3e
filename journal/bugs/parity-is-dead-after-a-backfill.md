# A file that was once backfilled had no working parity

**Found by** an independent test of storage.

## How it showed

A tenth of a file was overwritten and backfilled. One more bad block in it was lost with the other end's disk, after a good scan and status.

## Cause

The backfill goes to a new file. The old one kept its bad blocks, which used up the checks of their columns for good.

## Fix

Parity that fails to mend a block counts as weak, and its file as `bytes_without_parity`. It is made anew once other segments hold all that the file lacks. The blocks on the edges of the damage are then covered as they are, since intact records share them.

## Test

`a_file_whose_damage_has_been_backfilled_gets_parity_that_works` in `log/tests/parity.rs`, which spoils each remaining block in turn.

## Cost

One more reading of that file. One whose damage is lost for good keeps its old parity.
