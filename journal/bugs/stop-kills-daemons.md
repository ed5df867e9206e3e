# Stopping a gateway killed the daemons that its commands had started

**Found by** an independent attack on [the new warden](programs-slip-from-the-warden.md), which had brought it.

## How it showed

SIGTERM to an idle read ended what finished commands had started with `setsid`.

## Cause

The read sent the signal to each child of the warden, which adopts orphans. And the warden killed them all after any failure, which a death by that signal is.

## Fix

The warden passes the signal to the program's group alone. After the program's exit, what has left that group is killed only if a line is in hand.

## Test

`test_so_does_the_stop_of_an_idle_read` in `tests/test_leases.py`. It failed without the fix.

## Cost

None.
