# kafkajs reorders sends that overlap (open)

**Found by** an independent test of the Kafka front end.

## How it showed

Twenty sends were begun without awaiting each, and the sender restarted. All were acknowledged, in another order.

## Cause

kafkajs takes a failed attempt's numbers back, and numbers and stamps each attempt anew (`sendMessages.js`). Each send retries after a random time.

## Fix

None is possible at a broker. The first attempts never reach it, and the requests that do are the same, byte for byte, as those of a program that sent in the new order.
The manual has two lines that keep the sends in order.

## Test

An expected failure among the open bugs.
