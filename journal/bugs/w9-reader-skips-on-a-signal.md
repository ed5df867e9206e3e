# W9, sequel: the Python reader skipped a message when a signal's handler raised

**Found by** a tester of the clients.

## How it showed

A program caught an alarm's exception and iterated on. 10 of 64 such exceptions lost a message, and `mark` had passed it. An exception inside grpcio could hang the reader for good.

## Cause

The place was put back only for exceptions within the reader's lock, and Python also runs handlers as a lock is released. grpcio's own locks are not safe against such exceptions.

## Fix

The place moves in one step just before the return, where neither a handler nor another thread can come between. The calls are made on threads of the reader's own, which no handler runs on.

## Test

`test_a_reader_skips_nothing_wherever_an_exception_strikes` in `tests/test_client.py` raises at each step in turn, and failed without the fix. The tester's script passes, with its exceptions raised anywhere.

## Cost

Two threads for each reader, and a hand-over for each response. Not measured.

**Attacked.** One thread lost nothing to 670 exceptions in `next`, also while the receiver was killed. Three things broke at c5cdbcb. The finalizer closes a reader as its program exits, so a daemon thread or an exit handler sees a false end, and a forked child hangs in it; that is new. An exception in `confirm` can still hang the reader. Two threads that share a reader can lose or repeat messages after one. Messages of 1 KB took 3.6 to 4.3 µs of CPU each, against 3.2 to 3.9 before.

That was a first version, which put the place back after an exception. All three are mended, and each has a test in `tests/test_client.py` that failed before: `..._while_its_program_exits`,
`test_nothing_that_an_exception_can_break...` and `test_threads_that_share_a_reader...`.

A second tester broke that in turn. With the pure-Python protobuf a field takes a call to read, at which threads changed places. A `confirm` that starts a thread is not safe against exceptions, and fails at the exit of Python 3.12.1.
And a forked child hung as it dropped the reader. So the field is read first, the thread starts with the reader, and only the parent closes the connection (`..._where_a_field_takes_a_call_to_read`, `test_a_forked_child...`).

**Attacked.** At 17ffc29 all the scripts of both testers pass on Python 3.11, and those for threads, `confirm` and the exit on 3.12.1 too.
