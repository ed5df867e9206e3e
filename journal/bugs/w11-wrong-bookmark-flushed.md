# W11, sequel: a producer with nothing to send was told that a wrong bookmark was saved

**Found by** a tester of the clients, in Python. The author of the fix found it in the Rust client too.

## How it showed

A program resumed from a bookmark of other messages, under a name that had more than that. With nothing to send, `flush` and `finish` returned with a receipt. The conflict came 50 ms later, or never if the program had ended.

## Cause

A resumed producer took its first receipt on the name's count, which says nothing of whose messages those are. The sender compares such a bookmark only after a lookup in its log.

## Fix

If the bookmark has a checksum, both clients take a receipt only once `verified_through` has reached it. A number alone still claims only that so many are saved. `scree send` always starts from the first message, and was not affected.

## Test

`a_producer_with_nothing_to_send_is_told_that_its_bookmark_is_wrong`, in `plain/twins.rs` and in `tests/test_client.py`. Both failed without the fix.

## Cost

If the name has saved more than the bookmark, a `flush` with nothing to send waits for that lookup. If the sender has pruned those messages, it fails as `UNVERIFIABLE`, also with a true bookmark.

**Attacked.** A tester of the fixes resumed the Python producer from 8 true and 8 wrong bookmarks: in health, cut off, after the loss of the sender's disk, and after pruning. No wrong one was flushed. True ones failed only after pruning, as above. The Rust client was only read.
