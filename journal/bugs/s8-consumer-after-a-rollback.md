# S8, sequel: after a rollback the example consumer died at every start

**Found by** a tester of the clients.

## How it showed

The consumer had set a senseless command aside. Both disks were rolled back, and its position was moved back as the guide says. Another senseless command came at that position, and each start ended with an error of the database.

## Cause

The table of such commands has the position as its key.

## Fix

The new command replaces the old one there.

## Test

`a_position_that_was_moved_back_gets_past_what_was_set_aside` in `examples/consumer/tests/crashes.rs`, which failed without the fix. The finder's case passes.

## Cost

The table no longer has that command of the abandoned history.

**Attacked.** A tester of the fixes ran the finder's case, and then three passes over 480 senseless and 16 good commands, with the position moved back and 20 kills in each. The setpoints were right each time. Nothing was found.
