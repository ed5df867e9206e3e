# S6, sequel: the example consumer did not repeat a lost confirmation

**Found by** a tester of the clients, by reading.

## How it showed

Killed between its commit and its confirmation, it confirmed only after the next message. If a full disk is waiting for that confirmation, none comes.

## Cause

It confirmed only after a batch.

## Fix

It confirms at its start too.

## Test

`a_start_confirms_what_an_earlier_run_has_applied` in `examples/consumer/tests/crashes.rs` failed without the fix. The full disk itself was not played.

## Cost

One sync and one call at each start.

**Attacked.** An empty stream, a pruned mark and another stream's database all fared rightly. One thing broke at c5cdbcb: after a kill between SQLite's write and its sync, the start confirms that commit unsynced. With a played power cut after it, the command was pruned and lost to the consumer.

So a start syncs SQLite's log first. To commit for that failed on a full disk, as a second tester showed. `tests/test_consumer.py` demands a sync and no write, and failed with the commit.

**Attacked.** With the sync in place of the commit, a start after a kill before SQLite's sync does sync, and one whose database is on a full disk confirms.
