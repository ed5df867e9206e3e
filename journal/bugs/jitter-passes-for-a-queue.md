# Jitter with a little loss leaves a tenth of the path (open)

**Found by** an independent test of the paths, on real processes.

## How it showed

Five links of 25 Mbit/s, each with 30 ms of jitter and 1% loss, carried 8 to 14% of the path.

## Cause

The round trip is compared with the least ever (`quic/round_trip.rs`), so jitter passes for a full queue and each loss cuts the window.
An experiment allowed eight times the change from round to round. It gave 41 to 54%, but took the narrowest lines from 19-24% to
14-16%, and its fairness to TCP was not measured. It was not taken in, and nothing else was tried.

## Test

`tests/open_bugs/paths/jitter-with-loss-leaves-a-tenth-of-the-path.py` is expected to fail.
