# G9: a path with 200 ms of jitter has under a third for minutes (open)

**Found by** a tester, who saw one slow start in the simulator.

## How it showed

Simulated only, with no attacker. Each of four links carries 8 Mbit/s, and delays each write by up to 200 ms. From 150 to 300 s, four runs of twelve saved 15 to 20%, and the others 45% or more.
No gap was over 8 s. At 1 Mbit/s all twelve saved over a third.

## Cause

In the one run that was looked at, spreading's first turn lasted 19 s, and carried under a tenth of the path. So the fast router kept the turn with a fifth, for 136 s.
That is like [the long, lossy link](g9-a-fifth-lost.md). No fix was tried.

## Test

`a_path_with_much_jitter_is_soon_used` in `sim/tests/progress/links.rs` is expected to fail.
