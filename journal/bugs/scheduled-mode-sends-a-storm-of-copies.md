# The scheduled mode sent a storm of copies

**Found by** an independent test of the mesh, on real processes.

## How it showed

For about a minute after two outages, a stream of 100 KB/s took 3.5 to 4.9 MB/s. Delivery kept up. With `fast_router = false`, five messages a second took 500 times their size.

## Cause

While any byte was unacknowledged, every class that had credit filled its rate with copies, and each delivered copy earned the next class its credit.
Each packet was also filled up with bytes that it took over from higher classes.

## Fix

Both happen only while data is overdue: the oldest has waited for half a second and two of the quickest round trips. Otherwise a class sends only for unsent data.

The finder's script now measures 2 bytes on the wire for each delivered, as it does with no outage. With the rule for copies alone, the simulator had 2.0 and 2.7 copies at 100 and 2,000 messages a second, and with both 1.1.

While data is overdue, copies are the search, and are bounded as before.

## Test

`a_stream_that_keeps_up_is_not_sent_many_times_over` in `sim/tests/scheduled.rs`.

## Cost

Data that a relay swallows in this mode is repeated half a second later. [The proof](../../crates/mesh/PROOF.md#proof) gains that pause, and its 2.85 becomes 2.95, which is still within a third. No format changes.
