# A reader of "oldest" skipped pruned commands in silence

**Found by** an independent test of the clients.

## How it showed

It began on an empty log and was cut off, while commands came and were pruned. It went on at position 85, with no error.

## Cause

The library asked for the oldest position again whenever it had yielded nothing, however long ago it had begun.

## Fix

The repeat brings the reader's stamp, and the receiver refuses any start if it has pruned what came after [the reader began](../readers-starts.md#as-of-the-readers-beginning).

## Test

`test_the_oldest_never_follows_pruning_beyond_what_was_there` in `tests/test_starts.py`.

## Cost

Such a reader now fails. Against a receiver that gives no stamp, it does not follow pruning at all.
