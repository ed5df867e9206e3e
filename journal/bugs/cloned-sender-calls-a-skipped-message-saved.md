# A cloned sender called a skipped message saved

**Found by** an independent test of the documented limits.

## How it showed

A sender was cloned with its anchor, and ran on cut off. It told a producer without bookmarks the count 0, though the clone had saved 1.
The producer numbered a new message 1, failed over, and was told that 1 was saved.

## Cause

A sender gave counts for as long as it lived, and a clone passes for a restart, so it demands no bookmarks.

## Fix

Only a request that has the name's next message is answered at once, since its producer knew that number. Every other request of a call
without a bookmark is a question. Its answer waits until the receiver has echoed a number that was drawn after it came (`count_gate.rs`).
That holds for groups too.

The first fix opened the gate once for the whole call, and also for a repeat that reached the last message. An independent test got an old
count in both ways. It also dropped a withheld `OUT_OF_SEQUENCE` if the call sent again, so that the producer waited for a refused message.

[No design](w11-displaced-senders-counts.md) can give that count during an outage and be safe. Telling a copy from a restart by the anchor's
inode was considered: it misses a cloned disk, which is the usual clone.

## Test

`a_sender_that_is_cut_off_tells_a_plain_call_no_number_that_it_does_not_know` and the two tests after it in `plain/twins.rs`.

## Cost

Without a bookmark, a question or a request of nothing but repeats waits one round trip, and for the whole of an outage. After 2 s it is told why.
The call's next new message ends the wait. Calls with a bookmark are served as before.
