# A reader of "oldest" skipped pruned commands in silence

**Found by** an independent test of the clients.

## How it showed

It began on an empty log and was cut off, while commands came and were pruned. It went on at position 85, with no error.

## Cause

The library asked for the oldest position again whenever it had yielded nothing, however long ago it had begun.

## Fix

The repeat brings the reader's stamp, and the receiver refuses any start if it has pruned what came after [the reader began](../readers-starts.md#as-of-the-readers-beginning).

A storm then showed a needless refusal: a replaced receiver that has yet to hear the sender knows of no message, so all that was ever pruned seemed new. There, the time of the oldest message kept now decides.

## Test

`test_the_oldest_never_follows_pruning_beyond_what_was_there` and `test_but_not_a_reader_of_the_oldest_if_all_that_is_pruned_is_older` in `tests/test_starts.py`.

## Cost

Such a reader now fails. Against a receiver that gives no stamp, it does not follow pruning at all.
