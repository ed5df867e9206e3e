# A Kafka producer went on behind a failed record

**Found by** independent tests of the Kafka front end and of the producers.

## How it showed

kafkajs sent a record over 64 KiB, and its next one was saved. A fenced librdkafka producer was let in again after 32,768 refusals. kafka-python went on after a timeout.

## Cause

Only a raised epoch was refused. kafkajs gives the failed number to its next record, librdkafka's epoch wraps, and kafka-python takes a new id.

## Fix

After a final refusal, that number is kept for a batch that begins with the same record, which lets Java and kafka-python split. After a raised epoch it is kept for none.
The record's time counts too: a split keeps it, and kafkajs stamps each send anew. Without that, a later send that began with an equal command got through.

These fences were at first in memory only, so a restart or a new leader let kafkajs go on. They are now a register, which the members share as the receiver's do their offsets.
A producer hears of its failure only once a majority has synced it, and is otherwise told to try again. A new leader takes no batch until it has heard the others, or for 2 s,
since a member that serves no Kafka never answers. The last 4,096 are kept.

An independent test of that fix showed that an evacuation left the fences behind. The receiver now keeps them too, as an opaque *deposit* (`stream/src/deposit.rs`). A final refusal
waits until it has synced them, and a leader takes no batch before it has merged the receiver's list into its own. Each new session compares the two, so either end may move.
At first all 4,096 went there, which outgrew a note and stopped a receiver group for good, as an independent test showed. It keeps the last 1,637, and ignores a deposit that is too long.
Refusing every id from before the move needed no new item on the wire, but would have ended all producers at each evacuation.

**One case is the client's doing,** as an independent review showed against librdkafka's mock broker, whose log became `0, 2` too. kafka-python drops its id when a batch expires (`_send_producer_data`), and asks for another with a request that is the same as a new
producer's. A record that expires before it has a number leaves no trace at all. While the sender is down nothing reaches it, so what it later sees is, byte for byte, a program that
never sent that record. Refusing InitProducerId on a connection with a failed batch was tried, but no listed client asks there.
The manual first said to stop at the first error. That is not enough, since the client sends what it has queued by itself. It now gives a timeout of 24 days.

## Test

`test_the_number_of_a_failed_record_goes_to_no_other`, `test_a_failed_record_is_remembered_across_a_restart_or_a_change_of_leader`,
`test_a_failed_record_is_remembered_on_a_new_machine` and the three after it,
`test_a_later_record_does_not_pass_for_the_failed_one_that_it_resembles` and the two tests of splits in `tests/test_kafka_producers.py`. kafka-python's case is `test_kafka_python_is_told_the_truth...` there.

## Cost

A final refusal waits for a sync at each end, so in an outage the client retries it. After a start or a change of leader, Kafka's producers wait for a round trip to the receiver and a round of gossip, or for 2 s if most members have restarted and one is still away.
