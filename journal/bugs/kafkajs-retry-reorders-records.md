# kafkajs reordered sends that overlap

**Found by** an independent test of the Kafka front end.

## How it showed

Twenty sends were begun without awaiting each, and the sender restarted. All were acknowledged, in another order.

## Cause

kafkajs takes a failed attempt's numbers back, and numbers and stamps each attempt anew (`sendMessages.js`). Each send retries after a random time.

## Fix

It was listed as impossible, since the requests that arrive are those of a program that sent in the new order. That holds only for a broker that takes them.
The sender now [probes for a second send](../kafka-asks-or-refuses.md#kafkajs), and fences the producer if one shows. That is a bound in time, and the journal says what it misses.

## Test

`tests/test_kafka_overlaps.py`.
The probe has since been [extended to outages that the sender has not seen](../the-last-nine.md#kafkajs).

## What is open

A send that sleeps longer than the probe is overtaken, and the probe delays a producer with the default pauses by up to 70 s. Each has a test there that is expected to fail.

A send that failed before it reached the sender leaves no trace: kafkajs takes its numbers back, stamps it anew, and counts correlation ids for each connection. So no check can tell such a producer
from a chained one. Fencing at each reconnection would end every correct producer, and a declaration in the `client.id` would put a promise in place of the check.
