# kafkajs was told that a saved record had failed

**Found by** an independent test of the Kafka front end.

## How it showed

After a restart of the sender, the retry of a saved record got PRODUCER_FENCED, and so did all later records.

## Cause

kafkajs stamps each attempt with the present time, and the producer's checksum covered that.

## Fix

A message's time can be marked as that of an attempt. The stream stores it, and leaves it out of the checksum. The front end marks all records of the ids that it now gives out,
which have a flag. Leaving every time out would have invalidated stored checksums and bookmarks. Content is still compared, since kafkajs also reuses numbers.

## Test

`test_a_retry_with_another_timestamp_gets_its_first_answer` in `tests/test_kafka_protocol.py`.

## Cost

A new tag in format 5, and a new field in the API. A kafkajs producer that was started before the upgrade has the bug until it is restarted.
