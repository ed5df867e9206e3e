# W2, sequel: crashes filled the receiver's disk

## How it showed

A tester of the fixes killed a receiver under load 14 times. It then had 393 MiB on disk for 10 MB of log, and `keep_bytes` pruned nothing.

## Cause

A start leaves a file with an unvouched commit unsealed and whole. When the doubt ended, or a rewind cut it, it was renamed and never truncated. Only the size in its name was counted.

## Fix

Both now truncate it, once its new name is synced.

## Test

`a_file_that_was_in_doubt_takes_no_more_room_than_is_counted` in `crates/log/tests/log.rs`, which failed without the fix.

## Cost

One sync of the folder for each such file.

**Attacked.** The tester's case passes. In storms with hundreds of kills the sealed files never exceeded `log_bytes` by three segments. No crash was aimed between the rename and the truncation.
