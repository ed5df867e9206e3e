# W3, sequel: under `keep_seconds` a replaced disk filled, and the stream stopped

**Found by** a tester of the operator's tools.

## How it showed

A disk that was sized by the guide was replaced and refilled. It then pruned nothing for `keep_seconds`, so it filled, and nothing was saved for 60% of that time.

## Cause

Since [no clock is believed](w3-clock-step.md), all that an end was refilled with counted as saved just then.

## Fix

An end that gives a refill sends its ages first, once in a session. The other takes whichever age is the greater. Neither is ever overstated.

## Test

`a_backfill_brings_the_ages_along` in `recovery/pruning.rs`, which failed without the fix. The finder's cases pass at either end, with no gap.

## Cost

A new kind of item in version 9, of up to 4 KB.

**Attacked.** The finder's cases passed at both ends. In two storms with 48 faults, including new and old disks, nothing was pruned less than 25.4 s after it was sent, with `keep_seconds` at 25.
