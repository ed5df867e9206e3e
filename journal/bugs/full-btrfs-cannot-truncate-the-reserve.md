# A full btrfs could not truncate the reserve

**Found by** an independent test of the fix for [a full btrfs disk](full-btrfs-disk-bars-the-start.md).

## How it showed

The log had filled a btrfs with mixed block groups. After about three fillings in four, each start failed with ENOSPC beside a whole reserve.

## Cause

Shortening a file takes room there too. Removing one does not.

## Fix

If truncating the reserve finds no room, the file is removed. The part that was to be kept is written again, as far as it fits.

## Test

`a_start_needs_no_free_space_where_shortening_a_file_takes_some` in `recovery/pruning.rs`.

## Cost

None.
