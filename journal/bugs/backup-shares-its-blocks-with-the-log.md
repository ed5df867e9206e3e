# A backup shared its blocks with the log

**Found by** an independent test of earlier reports.

## How it showed

On the log's own XFS, 2 MB of bad blocks under a log file took about 2,000 messages from the backup too.

## Cause

`fs::copy` clones a file where the file system can.

## Fix

The backup reads and writes each byte.

## Test

`test_a_backup_writes_each_byte...` in `tests/test_syncs.py`.

## Cost

On XFS and btrfs a backup beside the log takes its full room and time.
