# G9: a path with 200 ms of jitter has under a third for minutes (partly fixed)

**Found by** a tester, who saw one slow start in the simulator.

## How it showed

Simulated only, with no attacker. Each of four links carries 8 Mbit/s, and delays each write by up to 200 ms. From 150 to 300 s, four runs of twelve saved 15 to 20%, and the others 45% or more.
No gap was over 8 s. At 1 Mbit/s all twelve saved over a third.

## Cause

Flooding's window steers towards a round trip that it derives from the idle one. Under jitter that is a lucky draw, such as 52 ms where a loaded link takes 350. The window then stayed at 6 KB,
flooding's turn carried under a tenth of the path, and the fast router kept the turn with a fifth.

## Fix

For flooding, the stalls between bunches of confirmations raise the target by up to 500 ms, however short the idle round trip was (`scheduled/window.rs`). The scheduled mode has deadlines, and is unchanged.
On the quick model 23 of 24 seeds now get 57% or more from 150 s on.

A first attempt let a turn go on while its rate rose. It left 5 of 24 seeds under a quarter, since their rate did not rise at all, and was taken out.

**Still open.** In the 24th seed the window had shrunk to two frames, which make no bunches. Over the real transports the simulator gives 32 to 39% from 150 to 270 s. Real processes get 22 to 30% from 80 to 160 s,
since the fast router has the first minute or two with a fifth. From 150 to 450 s they got about 46% even before.

## Test

`a_path_with_much_jitter_is_soon_used` in `sim/tests/progress/links.rs`. The script on real processes is deleted, since [patience](../bad-links.md) made it miss the bug in six plays of six. The last two gave 30 to 40%, with one mesh of ten under a third. [A simulated test](../changed-tests/counts-jitter-and-streams.md#links) stands for it.
