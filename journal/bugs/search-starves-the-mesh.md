# The search starves the mesh that it searches (open)

**Found by** an independent test on short cores, on real processes.

## How it showed

With 100 honest relays and the receiver on one core, the stream was over 2 s behind for 60 to 76% of the time.

## Cause

Floods and trials start after a few round trips (`router/dispatch.rs`), and take the time that the relays lack. By reading, their brake
works only if the line of the sender is full. With far lower `FLOOD_FRAMES` and `DRAW_RATE` one run passed. No fix was tried.

## Test

`tests/open_bugs/trickle/search-starves-the-mesh-that-it-searches.py` is expected to fail.
