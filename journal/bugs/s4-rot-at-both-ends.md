# S4: rot at both ends, in different places, stopped the stream

**Found by** a developer, while working on a related bug.

## How it showed

Both ends restarted, each with a rotten message past its checkpoint. If the receiver's was the earlier, they stopped and called a message lost that one of them had.

## Cause

The receiver used its log only up to the first gap, and the sender alone had to cover the rest.

## Fix

Before it stops, the sender sends what it has between the receiver's mark and its reach, and its checkpoint if that is ahead. The receiver goes on through those batches and its own, as
far as one of its own ties them (`receiver/bridge.rs`). Then the two compare again. If that gains nothing, they stop as before.

## Test

`rot_at_both_ends...` in `recovery/damage.rs`, which failed without the fix.

## Cost

Two new kinds of item, and one more handshake in this case.

**Attacked.** By reading only: a bridge out of a dead branch, and one beside a write in doubt. No wrong answer was found.
