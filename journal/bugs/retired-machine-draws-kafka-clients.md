# A retired machine drew Kafka's clients

**Found by** an independent test of the clients.

## How it showed

After an evacuation the old machine was switched on. About half of 12 new librdkafka clients with both addresses stayed there, beside a healthy successor.

## Cause

Every single end named itself as the leader. [The same mistake](retired-endpoint-switched-on-draws-clients-away.md) had been mended only for gRPC.

## Fix

A single end that lists a spare in `brokers` hangs up on questions for the leader until it is admitted or serves readers, as a member without a leader does.
One that lists only itself still answers, so that clients which start before the other end wait and do not fail.

## Test

`test_an_end_that_may_be_retired_for_its_spare_draws_no_clients` in `tests/test_kafka_producers.py`.

## Cost

Such an end looks dead to Kafka's clients while it catches up.
