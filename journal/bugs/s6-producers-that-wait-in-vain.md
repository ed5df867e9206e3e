# S6: producers waited in vain, or gave up for nothing

**Found by** the review of 96a3072.

## How it showed

1. Beside a steady producer, a request that needed the whole window was refused for ever.
2. `send --resume` gave up on a healthy stream if its repeats took longer than `--patience`.
3. A producer that was waiting for a receipt heard nothing when the sender stopped.

## Cause

1. The clients sent the same request again after `WINDOW_FULL`.
2. Repeats are verified only once they pause or end, and `send` took nothing else for progress.
3. Only a fence was announced.

## Fix

1. After `WINDOW_FULL` both clients keep half as many messages under way, down to one, and one more for each that is accepted.
2. A bookmark that moves counts as progress.
3. The sender answers all who wait when any stop appears.

## Test

In `plain/sending.rs`: `a_request_that_needs_the_whole_window_is_sent_in_parts` (also in `tests/test_client.py`),
`repeats_that_take_longer_than_the_patience_are_no_stall` and `a_waiting_producer_is_told_that_the_stream_has_stopped`.

## Cost

After a long wait at a full window, a producer takes some round trips to the sender to get back to its pace. Not measured.

**Attacked.** The three scripts pass, and a reading found no order of refusals that leaves a producer without an allowance.
