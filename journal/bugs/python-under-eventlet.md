# The Python client failed under eventlet

**Found by** an independent test that followed public reports.

## How it showed

The first wait raised `AttributeError` for `select.poll`.

## Cause

Eventlet removes that function.

## Fix

The wait then uses `select.select`, which eventlet makes cooperative, for descriptors of any number.

## Test

`test_green_threads_of_eventlet_wait_side_by_side` in `tests/test_forks.py`. It failed without the fix.

## Cost

None.
