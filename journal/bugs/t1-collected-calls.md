# T1: a test of the Python reader failed whenever garbage was collected

**Found by** CI.

**How it showed.** `test_nothing_that_an_exception_can_break_is_called_on_the_readers_thread` failed once, having seen `grpc/_channel.py` run on the reader's thread. With a collection forced in its profiled block, it failed every time.

**Cause.** The test was wrong. The rig's producer leaves a finished call in a cycle. A collection runs on whichever thread happens to allocate, and the test took that call's finalizer for the reader's doing.

**Fix.** The test runs in a process of its own, and forces a collection, so that only the reader's garbage can show, and always would.

**Test.** The same. It passed 20 of 20, and fails with the reader from before [that fix](w9-reader-skips-on-a-signal.md).

**Cost.** None.
