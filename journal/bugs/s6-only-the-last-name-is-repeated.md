# S6, sequel: a reader that confirmed for two names repeated only one

**Found by** a tester of the clients.

## How it showed

One reader confirmed for two names at a full receiver, which was killed just after. Only the second confirmation came again, and nothing more was saved.

## Cause

Both clients [repeated](s6-forgotten-confirmation.md) just their last confirmation, whatever its name, and even if it was lower than an earlier one.

## Fix

They repeat the highest of each name that a mark covers. Only confirmations that were taken count, so the receiver's config bounds the names. `scree confirm` has one name, and still repeats its last line.

## Test

`the_highest_confirmation_of_each_name_is_repeated` in `plain/reading.rs`, and the second case of `a_confirmation_that_the_receiver_has_forgotten...` in `tests/test_client.py`. Both failed without the fix. The finder's case passes.

## Cost

One call in 5 s for each name. The Python reader now makes it while it is busy, too.

**Attacked.** A tester of the fixes had a busy Python reader confirm for three names, out of order, and emptied the receiver's disk twice. The highest came back each time. After a rollback the repeats were refused and confirmed nothing, and they did not undo a reset.
The Rust client was only read. It repeats the highest position with the latest mark, which need not cover it if the reader began before its own `after`. That was not tried.
