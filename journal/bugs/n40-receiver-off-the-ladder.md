# N40, sequel: without the fast router a second receiver is not heard (open)

**Found by** a tester, once. The author of this note reproduced it.

## How it showed

With `fast_router = false`, two receivers had one key and a relay each. A displaced one was started again, or a standby beside a working one. With real processes neither was fenced in 100 s in three of four such runs.
The newcomer said that it was catching up, and the stream went on with the other. With the fast router one of the two was fenced within a second, in all four. One that had only been paused was fenced in both runs without it.

## Cause

A receiver only answers, and the ladder keeps to a path that works. So no packet reaches a receiver off that path, and the sender never hears of it.

## Fix

None was built. Such a receiver would have to claim the relays for a turn of its own, which changes how the ends take turns under attack. Stop the one that is not to run.

## Test

`a_second_receiver_off_the_senders_path_is_heard` in `sim/tests/meddling/twins.rs` is expected to fail. Its first half has the fast router, and holds.
