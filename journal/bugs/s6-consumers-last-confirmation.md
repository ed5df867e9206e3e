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

One call at each start.
