# A Kafka record that had failed entered the stream behind newer ones

**Found by** an independent test of the clients.

## How it showed

"open" waited for a full window until its producer gave up and exited. The next run's "close" was acknowledged, and "open" was saved after it.

## Cause

The task that submits a connection's batches outlived the connection, and went on trying for up to a minute.

## Fix

It ends with the connection, unless the client wants no answers.

## Test

`test_a_batch_that_waits_for_room_is_dropped_with_its_connection` in `tests/test_kafka_protocol.py`.

## Cost

None.
