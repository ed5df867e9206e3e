# One of two example consumers failed when both began on a new database

**Found by** an independent test of the clients.

## How it showed

In 9 of 60 pairs one exited with "database is locked", which left no standby.

## Cause

SQLite's switch to WAL ignores the busy timeout if another connection is about to write.

## Fix

The consumer repeats its schema while the database is busy.

## Test

`a_consumer_waits_for_another_that_is_making_the_database` in `examples/consumer/tests/crashes.rs`. It failed without the fix.

## Cost

None.
