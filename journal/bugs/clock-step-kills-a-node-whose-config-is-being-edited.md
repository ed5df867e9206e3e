# A step of the clock ended a node whose config was being edited

**Found by** an independent test of the readers. It came with [an earlier fix](memory-snapshot-repeats-serials.md).

**How it showed.** A reload had refused a broken config, and the node served on. Its clock was then set 6 s forward, and it exited.

**Cause.** The node started again, and read the file like any start. So did the starts after a disk's return.

**Fix.** A node that starts itself again hands on the config that it runs on, with all that it has seen revoked. The next program falls back on that if the file cannot be loaded.
Putting the start off until the file is mended would let a resumed snapshot repeat its serial numbers meanwhile.

**Test.** `test_a_node_whose_clock_leaps_as_after_a_snapshot...` in `tests/test_clocks.py`, with a broken file.

**Cost.** None.

**What remains.** Such a start still fails for a config of over 120 KiB that is broken, and for a key, a charter or a TLS file that is half replaced.
