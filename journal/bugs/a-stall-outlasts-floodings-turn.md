# A stall at the end of flooding's turn added to the next turn's

**Found by** `that_path_has_no_long_gap_on_any_seed`, once the simulator had the true terms of exclusion. A review had already seen it on seed 48.

## How it showed

On a path with a round trip of 12 s, nothing was output for 31 to 35 s on a few seeds, where promise 4 allows 30.

## Cause

There flooding delivers in bursts, and a lent ACK keeps its turns at 10 s. A turn could end up to 9 s after its last burst. The scheduled mode then had its whole 16 s, and flooding needed 9 s to start again.

## Fix

Where flooding is slow to start or is the fastest, the stall in which its turn ends is the next turn's debt, beyond 2 s and up to half of that turn's credit.

## Test

`a_stall_at_the_end_of_floodings_turn_shortens_the_next` in `mode/arbiter/tests.rs`, which depends on no draw.

## Cost

After such a turn, the router or the scheduled mode may have only half of its time to get going.
