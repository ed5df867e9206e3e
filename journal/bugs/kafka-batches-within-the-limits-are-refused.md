# Sound Kafka batches were refused

**Found by** independent tests of the Kafka front end and of the limits.

## How it showed

librdkafka's batches of 4 MB failed if their records had headers. zstd at level 20, or in two frames, was called malformed.

## Cause

The limit was applied to the batch as a gRPC request, which is longer. The decoder took one frame, with a window of 8 MiB.

## Fix

The limit is on Kafka's own bytes, and the front end's connection to the API takes what they can grow to. All frames are read, of LZ4 too. A larger window is treated as one of 8 MiB, since no batch is that long.

## Test

`test_a_batch_at_all_its_limits_is_taken` and `test_any_window_and_any_number_of_frames_is_taken` in `tests/test_kafka_producers.py`.
