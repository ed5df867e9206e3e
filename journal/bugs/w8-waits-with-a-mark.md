# W8, sequel: three waits of readers that never ended, or gave no reason

**Found by** somebody who tried to break an earlier fix.

## How it showed

1. At a stopped receiver `scree confirm 1` failed with the reason, but with a mark it hung in silence. Both clients always send the mark.
2. At a restarted receiver that has not heard from the sender, `scree confirm` waited without a word.
3. A read with `allow_behind` and `stop_at_end` never ended if it began within what the receiver had, and its mark lay beyond that.

## Cause

1. The mark was checked before the stop was looked at, and that check waits for the sender's list of refusals.
2. Only reads logged why they tried again.
3. The read waited to check its mark, and was at no hole.

## Fix

1. The stop comes first.
2. Both clients log the reason once for each confirmation that waits.
3. It fails at once, and says where the receiver ends.

## Test

In `plain/reading.rs`, each of which failed without its fix: `a_stopped_receiver_says_so_to_a_confirmation_with_a_mark`,
`commands_that_wait_for_the_sender_say_so_and_end_when_it_is_back` and `a_read_that_may_be_behind_does_not_wait_for_ever_for_a_later_mark`.
Python's line in the log has no test.

## Cost

None.

**Attacked.** By reading only. Nothing was found.
