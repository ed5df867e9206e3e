# T1: a test of the example consumer failed now and then

**Found by** CI, on a busy machine.

## How it showed

An endpoint of `a_database_is_not_carried_on_from_another_stream` did not start. The test dropped the reason.

## Cause

By reading: the test had the kernel pick ports, and let go of them before the endpoints bound them. Any connection could take one meanwhile.

## Fix

Each pair of endpoints has a loopback address of its own, with ports that the kernel does not deal out. A failed start now shows its reason.

## Test

Those in `examples/consumer/tests/crashes.rs`. The race was not provoked.

## Cost

None.
