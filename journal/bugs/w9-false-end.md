# W9: after an error, readers claimed the end of the stream

**Found by** the review of 96a3072.

## How it showed

After an alarm, a caught Ctrl-C or a refusal had passed through it, the Python reader ended normally: with `stop_at_end` it gave 0 of 2 messages.
The Rust reader gave `Ok(None)` when it was asked again after an error.

## Cause

An exception finishes a Python generator, and a gRPC stream that has failed yields nothing more. Both look like the end.

## Fix

Both readers drop the failed call, and make a new one from the last message that they handed over. So they go on, or fail again.

## Test

`a_reader_that_is_asked_again_after_an_error_does_not_claim_the_end` in `plain/reading.rs`, and
`test_a_reader_goes_on_after_an_exception_and_does_not_claim_the_end` in `tests/test_client.py`.

## Cost

A lock for each message in Python. Not measured.

**Attacked.** The script, the run under [W8](w8-reader-in-another-history.md), and a reading of how an endpoint and gRPC end a call without a status, showed no false end.
