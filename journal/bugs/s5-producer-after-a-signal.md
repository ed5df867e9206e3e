# S5, sequel: a signal's handler could stop a Python producer for good

**Found by** a tester of the clients, by reading. The test confirmed it.

## How it showed

An exception from a handler passed through `send`, and a later `flush` never ended.

## Cause

It could strike just after a `Condition` had taken its lock, which then stayed taken, or between taking a message and waking the thread that sends it.

## Fix

The lock is taken directly, and the thread is woken first. Whether such a `send` took its message cannot be told, as its documentation now says: the exception can also come just after it has returned.

## Test

`test_a_producer_goes_on_wherever_an_exception_strikes` in `tests/test_client.py` failed without the fix.

## Cost

None.

**Attacked.** 6,078 exceptions in `send` and `flush`, while the sender was killed again and again, caused no hang, and no loss or repeat among 361,636 messages. Four more came out as a `RuntimeError` about the lock in place of the handler's own, and the producer went on.
