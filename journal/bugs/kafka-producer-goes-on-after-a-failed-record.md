# A Kafka producer went on behind a failed record

**Found by** independent tests of the Kafka front end and of the producers.

## How it showed

kafkajs sent a record over 64 KiB, and its next one was saved. A fenced librdkafka producer was let in again after 32,768 refusals. kafka-python went on after a timeout.

## Cause

Only a raised epoch was refused. kafkajs gives the failed number to its next record, librdkafka's epoch wraps, and kafka-python takes a new id.

## Fix

After a final refusal, that number is kept for a batch that begins with the same record, which lets Java and kafka-python split. After a raised epoch it is kept for none.

**Still open.** kafka-python drops its id when a batch expires (`_send_producer_data`), and asks for another with a request that is the same as a new producer's. A record that
expires before it has a number leaves no trace at all. So no broker can see either gap, and the manual says to stop at the first error.
The last 4,096 refusals are kept in memory only, so kafkajs gets through if the sender restarts between its failed record and its next. Storing them would take a write to the stream
for a record that is not in it. I also tried refusing InitProducerId on a connection with a failed batch, but no listed client asks there.

## Test

`test_the_number_of_a_failed_record_goes_to_no_other` and `test_a_batch_that_is_too_large_may_be_split` in `tests/test_kafka_producers.py`.
