# S6, sequel: a confirmation was forgotten, and a full disk waited for it for ever

**Found by** a tester of the clients.

## How it showed

A reader confirmed the end of a stream whose disk was full. The receiver was killed at once, or lost its disk before the sender had heard. The reader had nothing new to confirm, and nothing more was saved.

## Cause

A confirmation is answered before it is on any disk, and no client repeated one.

## Fix

Both clients, and `scree confirm` on standard input, repeat their last confirmation every 5 s, with its mark, until they are refused or closed. A sync before the answer would not have covered the lost disk, and would have slowed each consumer.

## Test

`a_confirmation_that_the_receiver_has_forgotten_is_repeated` in `plain/reading.rs` and in `tests/test_client.py`. Both failed without the fix. The finder's two cases pass.

## Cost

One call in 5 s for each idle reader. A program that calls gRPC itself has to repeat it too.

## Sequel

A tester of the fix killed the receiver and the guide's pipeline together. Started again, that had nothing to repeat. The guide's pipeline now begins with its last position, as the example consumer does. No test plays that line.

**Attacked.** Both of the finder's cases passed.

A second tester left `scree confirm` idle across a rollback. It repeated a bare position into the new history, and **messages that nobody had read were pruned.** Only a confirmation that a mark covers is now repeated.
The test in `plain/reading.rs` has that case, and failed without this. A bare one can be forgotten, as before.

**Attacked.** After a rollback, a repeated confirmation that had a mark was refused.

**Attacked.** Since the last sequel, the command and the Python reader stayed idle across a rollback, with bare positions and with marks. Nothing was pruned.
