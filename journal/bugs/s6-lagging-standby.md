# S6, sequel: a standby producer was told neither "saved" nor "conflict"

**Found by** a tester of the clients.

## How it showed

Two programs sent the same messages under one name, one a second behind the other. The later never heard of a saved message, or of one that differed, until it paused.

## Cause

Repeats are verified by a lookup in the log, which each further request put off by 50 ms.

## Fix

Requests put it off for 2 s at most.

## Test

`a_standby_that_keeps_sending_behind_the_first_is_told_what_is_saved` in `plain/twins.rs` failed without the fix. The tester's script passes.

## Cost

A producer whose repeats take over 2 s has the sender read its log, which it was spared before. Not measured.

**Attacked.** At 10,000 messages of 1 KB a second, a standby was told what was saved every 2 s, and of a conflict within 2 s, for about 7% more of the sender's CPU in one run. Slow resends of what the sender had pruned still ended rightly, from Python and from `scree send --resume`.
