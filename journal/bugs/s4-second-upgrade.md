# S4, sequel: a second upgrade from 96a3072 stopped the stream

**Found by** a tester of the operator's tools.

## How it showed

Both ends were upgraded, put back on backups from before that, run, and upgraded again. They stopped as outdated.

## Cause

The anchors remembered the first attempt. A matching pair of backups goes on, but only folders with a generation could match, since newly founded ones have none either.

## Fix

Folders without a generation match if they have the same last agreement. The guide says that going back takes backups.

## Test

`a_second_upgrade_goes_on_from_the_folders_of_before_the_first` in `plain/versions.rs` failed without the fix.

## Cost

None.

**Attacked.** The finder's case and 12 variants ran, with a backlog or without, and with less or more saved than in the first attempt. Each variant then survived the loss of either disk.
