# Segments that grow again

`test_segments_grow_again_once_large_packets_cross` was an expected failure. It looked at the sockets once, 200 messages after the black hole had gone, which is some tens of milliseconds.
The fix probes on a timer, at first after a second. So the test now sends and looks until the segments have grown, within the suite's usual patience. That is **kinder** in its timing.
It is stricter in that there must be a connection to look at. The black hole, the load and the sizes that count as small are the same, and it fails without the fix.

A second reader agrees. The bug was that segments never grew, and no promise says how soon they must. The first form would have needed a probe on almost every write.
