# Idle Kafka connections stopped all producers, and a consumer too many got silence

**Found by** an independent test of the limits.

## How it showed

Beside 2,100 idle connections a working producer saved nothing. The 124th consumer got the partition and no record. The status was good.

## Cause

Connections could take all the memory that requests need. A consumer without room got an error at which clients retry in silence.

## Fix

A new connection, consumer or member must leave 64 MiB. A consumer is refused with an error that all clients report, and one that seeks keeps its room. The status says `kafka_full`.

## Test

The first two in `tests/test_kafka_limits.py`.

## Cost

The budget has grown by those 64 MiB.
