# N40, sequel: without the fast router a second receiver was not heard

**Found by** a tester, once. The author of this note reproduced it.

## How it showed

With `fast_router = false`, two receivers had one key and a relay each. A displaced one was started again, or a standby beside a working one. With real processes neither was fenced in 100 s in three of four such runs.
The newcomer said that it was catching up, and the stream went on with the other. With the fast router one of the two was fenced within a second, in all four. One that had only been paused was fenced in both runs without it.

## Cause

A receiver only answers, and the ladder keeps to a path that works. So no packet reaches a receiver off that path, and the sender never hears of it.

## Fix

While no data is overdue, the scheduled mode visits the far end over each of its links in turn, two a second (`scheduled/visits.rs`). That does for it what probes do for the fast router, and needs no change to the turns.
A visit takes the path on which the fewest have failed. It ignores strikes, since the twin's link may have been closed while it was down. While data is overdue, flooding has its turns, and reaches every machine.

## Test

`a_second_receiver_off_the_senders_path_is_heard` in `sim/tests/meddling/twins.rs`, which was expected to fail until now.

## Cost

Two small packets a second. With 32 links at the far end, a twin that has only one of them hears from the sender every 16 s. No format changes.
