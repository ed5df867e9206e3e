# A cloned sender called a skipped message saved

**Found by** an independent test of the documented limits.

## How it showed

A sender was cloned with its anchor, and ran on cut off. It told a producer without bookmarks the count 0, though the clone had saved 1.
The producer numbered a new message 1, failed over, and was told that 1 was saved.

## Cause

A sender gave counts for as long as it lived, and a clone passes for a restart, so it demands no bookmarks.

## Fix

A call without a bookmark gets counts at once only if its own numbers meet them, since it then learns no number. Any others wait until
the receiver has echoed a number that was drawn after the call began (`count_gate.rs`). That holds for groups too.

[No design](w11-displaced-senders-counts.md) can give that count during an outage and be safe. Telling a copy from a restart by the anchor's
inode was considered: it misses a cloned disk, which is the usual clone.

## Test

`a_sender_that_is_cut_off_tells_a_plain_call_no_number_that_it_does_not_know` in `plain/twins.rs`.

## Cost

A call without a bookmark that begins with a question waits one round trip, and for the whole of an outage. After 2 s it is told why.
Calls with a bookmark, calls that begin with their next message, and calls that are open are served as before.

## Still open

An independent test of the fix showed two ways round it. A call that was open before the cut is told its count at once when it asks again,
and so is one that repeats a first message which happens to be the last. A producer that takes that for the name's count is misled as before.
The fix left is to hold every answer to a request without a new message. That would also hold a producer that only polls during an outage, and
has not been tried. `tests/open_bugs/limits/open-call-gets-old-counts-from-a-cloned-sender.py` is expected to fail.
