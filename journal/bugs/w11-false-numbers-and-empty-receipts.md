# W11: `CATCHING_UP` carried a false number, and a receipt could be empty

**Found by** the review of 96a3072.

## How it showed

With three messages saved, a restarted sender refused with `CATCHING_UP` and `next_seq` 1, of which the API says that nothing from there on was accepted.
A plain client gave a new message that number, and was told that it was saved.

A resumed producer with nothing to send ended with an empty receipt, and `send --receipt` on empty input emptied the file.

## Cause

The 1 stood for "unknown". The clients took a receipt only when their saved count rose.

## Fix

No sender can give the exact number before it has caught up, since it cannot tell that its disk is old, and the API promises an answer. So it gives the bound that is true
of every producer, 2^63 - 1. A client that uses it is refused with `OUT_OF_SEQUENCE` and the exact number. The counts stay 0, which is a true lower bound.

The clients take the first receipt that covers what they count as saved, and wait for one before they finish.

## Test

`a_sender_that_is_catching_up_offers_no_number_that_is_taken` and `a_run_with_nothing_to_send_has_a_receipt_too` in `plain/sending.rs`, and
`test_a_resumed_producer_with_nothing_to_send_has_a_receipt` in `tests/test_client.py`.

## Cost

`next_seq` has another value in that refusal. A resumed Python producer's `flush` waits for the sender's first answer.

**Attacked.** Both clients of 96a3072 get through the new refusal. Plain producers [stalled at it](w11-plain-producer-stalls.md), which is mended.
