# The scan passed a rotten file, whose parity was then deleted

**Found by** an independent test of storage.

## How it showed

With under three files of free room, one bad block was read through and never mended. The scan and the status exited with 0. Once the room fell further, about 250 saved messages were lost.

## Cause

Parity was treated as a cache. A flaw was only a flag in memory, which a failed rewrite cleared and nothing reported. With `parity = false` no file was rewritten at all.

## Fix

Parity makes way only once the device has just given its whole file without it (`parity/files.rs`), which needs no memory of flaws. A flaw ends only with a new file, or once it has become damage. It fails the scan and warns as `file_flawed`. See [the design](../parity-is-no-cache.md).

## Test

`the_parity_of_a_rotten_file_does_not_make_way...`, `a_rewrite_that_fails_leaves_the_flaw_in_sight` and `a_flawed_file_that_loses_its_parity_has_damage` in `log/tests/parity.rs`.

## Cost

Freeing one byte of parity reads 31 of the log, at up to 128 MiB in a tending. So a full disk gets its room back more slowly.
