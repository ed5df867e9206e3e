# A stopped stream aged, and was pruned unread

**Found by** an independent test of the core.

**How it showed.** The sender started on a wrong folder, and the receiver refused all readers for longer than `keep_seconds`. A second after the repair, 5,000 unread messages were gone.

**Cause.** The receiver paused its ages for only two kinds of stop.

**Fix.** It ages only while [it can be read](stream-ages-while-its-site-has-no-leader.md).

**Test.** `a_stream_that_has_stopped_does_not_age` in `recovery/pruning.rs`.

**Cost.** None.
