# `scree backup --verify` passed backups that were damaged or lacked `main`

**Found by** an independent test of earlier reports, and one of the operator's tools.

## How it showed

A backup of a busy stream whose newest `.log` file was cut short was called whole, at fewer positions. One that the medium had garbled passed while it was cached. One without anything of `main` passed as if it had been taken with `--stream`. And if `main`'s folder could not be listed, no stream was backed up.

## Cause

The check took a backup's end from what a start keeps, read through the page cache, and found the list of streams only in `main`'s manifest.

## Fix

Each manifest has its last position and the other streams. A damaged sealed file beyond the end also counts, which covers older manifests and the check that ends a backup. All is read with direct IO.

## Test

`damage_after_a_backups_checkpoint_fails_its_check...` and `a_backup_is_checked_on_the_device...` in `plain/backups.rs`, and `a_backup_of_the_site_that_has_nothing_of_main...` in `plain/several_streams/commands.rs`.

## Cost

The check always goes at the device's speed. A backup of format 6 that lacks `main` still cannot be told from one of a single stream.
