# S7, sequel: without a sender a named read hung, and a reset hid that it had worked

**Found by** a tester of the clients.

## How it showed

With the sender gone, `scree read --as scada --allow-behind` from beyond the end never ended, and nor did that reader's later reads from within the stream. `scree reset-reader` said that it had yet to write to its disk, although the reader could go on.

## Cause

Only the sender can say that a reader is beyond the end, and a reset is answered only once both ends have it. Both waits gave the same `UNAVAILABLE`, which a reader tries again for ever.

## Fix

After 5 s an `allow_behind` read fails, and names `scree reset-reader`. It is not served, since the stream might yet grow past its start and it would skip those messages.
A reset that is in effect at the receiver alone says just that, and is logged. It still ends with an error, since success means that it outlasts either disk.

## Test

`a_named_read_that_may_be_behind_does_not_wait_for_the_senders_word` and `a_reset_that_no_sender_has_taken_says_that_it_is_in_effect` in `plain/reading.rs`. Both failed without the fix.

## Cost

A named `allow_behind` read also fails if the receiver's disk takes over 5 s to write a change of that reader's refusal.

**Attacked.** A tester of the fixes reset a reader with the sender dead, and then restarted the receiver, filled its disk, or emptied it once the sender was back. A reset that was called in effect stayed so. A read from beyond the end beside a paused sender failed, held up no other name, and was refused once the stream had grown past it. Nothing was found.
