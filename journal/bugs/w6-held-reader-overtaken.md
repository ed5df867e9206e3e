# W6, sequel: pruning overtook a reader that had been held for a catch-up

**Found by** the drills.

## How it showed

On overloaded cores the drills `empty-after-pruning` and `old-after-pruning` each failed once. A reader waited at a restored receiver, and got `OUT_OF_RANGE` at the moment when it was let go.

## Cause

After a catch-up the receiver put off its pruning, but the sender did not. Once the backlog had crossed, the sender pruned for both ends, and so excused the hole in which the reader was waiting.

The receiver also waited only as long as the catch-up had taken. That is too short for any reader that is slower than the mesh.

## Fix

Both ends now hold their pruning until each reader that the catch-up kept waiting has got to the end or hung up, but for no more than a minute after readers were let go.
The receiver's status tells the sender so. An end whose disk fails does not wait.

## Test

`a_held_reader_gets_what...` and `a_held_reader_that_is_slower...` in `recovery/pruning.rs`. Both failed without the fix, the first just as the drills did. A third shows that a stalled reader holds nothing up for good.

`old-after-pruning` had a fault of its own too. It chose where to read again before its follower had caught up, once 68,000 messages from the end of a log that keeps 30,000. It now chooses after the drain, as its sibling does.

## Cost

One more byte in the receiver's status, so the endpoints speak version 8. After a catch-up the sender's log can now exceed its limits as the receiver's can, by up to a minute of the stream, and a refill that pruning would have cut short goes on that long.
A reader that needs longer than that is overtaken like any slow one, unless it is named.

**Attacked.** With real processes a reader of 2,000 messages a second got the refill and a backlog of 2.5 times the limit, and both ends then pruned.
