# A replaced receiver told Kafka's consumers an old end

**Found by** an independent test of the clients.

## How it showed

At a receiver that was cut off and replaced, `kcat -C -e` exited with 0 after 10 of 20 saved commands.

## Cause

The high watermark was given if the process had ever heard the sender.

## Fix

The sender must have been heard since the consumer began to fetch there.

## Test

`test_no_end_is_told_that_the_sender_has_not_confirmed_to_this_consumer` in `tests/test_kafka_offsets.py`.

## Cost

A consumer learns the end up to a round trip and 250 ms later.
