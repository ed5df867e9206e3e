# librdkafka reported saved records without an offset

**Found by** a storm with pruning, restored disks and cuts of the clients' network.

## How it showed

Of 97,564 records, some were acknowledged without an offset. All were in the stream once.

## Cause

A batch timed out at the sender, and the next one on that connection succeeded. librdkafka takes that for both, and never retries the first.
Pausing the sender between two batches showed it ten times of ten, and never with the fix.

## Fix

The connection ends in place of such a success, so the client sends both again.

## Test

`test_no_success_overtakes_a_batch_that_is_to_be_sent_again` in `tests/test_kafka_producers.py`.

## Cost

One new connection after such a timeout.
