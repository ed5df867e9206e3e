# With restarts, the scan never reached the end of a long log

**Found by** reading.

## How it showed

Rot in a recent file of a log of 356 MB was never found at a receiver that restarted every 7 s. With a week's log on a quiet stream, a restart each month does that.

## Cause

Each start began the scan at position 1.

## Fix

The scan stores its place every 3 s. A start goes on there, once it has read the oldest 256 MiB.

## Test

`rot_at_the_end_of_a_long_log_is_found...` in `recovery/scrubbing.rs`.

## Cost

One more small register, `scan`, which a short log never writes.
