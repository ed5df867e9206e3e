# G4: one lent chunk held spreading back on a slow path (fixed at a round trip of 1.8 s, open at 3.6 s)

## How it showed

Found by a tester of spreading, with real processes. Corrupt relays carried the first chunk of each round and its floor, and nothing else. An honest path with a round trip of 1.8 or 3.6 s was then used to 2 or 0.6%, for good.
With no honest path, such a floor also let the other layers' turns grow long on a trickle, so that a path which appeared later waited for minutes.

## Cause

The origin took all that exceeded the turn's shortest round trip for a queue, grew its window by a sixteenth or not at all, and halved it for the next turn. And only a turn with no floor at all counted as an outage.

## Fix

The window grows by a half in each round trip until chunks wait for 4.5 s, and is halved only beyond that. A turn that carries less than class 0's rate counts as an outage for the lengths of the other turns.

The tester's case of 1.8 s, run once more, saved 68%. The case with no honest path was not run again.

**Still open.** Where a chunk and its floor take over 4.5 s the window stays shut. **The tester's case of 3.6 s still saves 1%,** probably because the waits at its fifteen links make up the difference. That was not traced.
Corrupt relays can mimic any queue, so only a window that always grows would be safe, and on a narrow path that would queue for minutes.
A gang that carries just over class 0's rate while there is no honest path can still have turns of up to 16 minutes stand when one appears.

## Test

`a_lent_floor_does_not_hold_the_window_back` in `spread/source.rs` and `a_lent_floor_does_not_lengthen_the_turns_of_a_trickle` in `guarantee/turns/tests.rs` failed without the fix.
`nor_does_it_on_a_path_of_six_seconds` is expected to fail. No kind of attack in the lab lends a floor.

## Cost

While the stream is spread, chunks queue for up to 7 s, where it was 4. The end of such a turn waits for them.
