# A read went on without its guard

**Found by** an independent test that followed a review's leads.

## How it showed

The guard was killed, and the read said nothing. When the read was killed 6 s later, an expired command stayed in the pipe.

## Cause

Nothing looked at the guard after its start.

## Fix

The read looks in each turn of its loop, and ten times a second while it is idle. It takes its lines back and fails.

## Test

`test_a_read_whose_guard_has_died_fails_and_leaves_no_line` in `tests/test_leases.py`. It failed without the fix.

## Cost

One system call in each turn.
