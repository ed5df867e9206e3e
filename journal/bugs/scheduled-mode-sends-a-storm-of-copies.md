# The scheduled mode sends a storm of copies (open)

**Found by** an independent test of the mesh, on real processes.

## How it showed

For about a minute after two outages, a stream of 100 KB/s took 3.5 to 4.9 MB/s. Delivery kept up.

## Cause

By reading, `scheduled/rate_classes.rs` fills every class that may send with copies of what is unacknowledged, and only every
second turn may end early. No fix was tried.

## Test

`tests/open_bugs/mesh/scheduled-mode-sends-a-storm-of-copies.py` is expected to fail.
