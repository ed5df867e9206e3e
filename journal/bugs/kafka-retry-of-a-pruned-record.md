# A Kafka retry of a pruned record got no offset, or was fenced

**Found by** an independent test of the stated limits.

## How it showed

An answer was lost, and the sender pruned the record and restarted. The retry was acknowledged with the offset -1, or told that its saved record had failed.
Without pruning, 700 producers' retries after a restart each walked a whole log file, and some timed out (`restart-fails-hundreds-of-kafka-producers`).

## Cause

Only the log had the checksum before a batch, and its position.

## Fix

Kafka's names are of a new lifetime, for which the checkpoint has the ends of the last six requests. So those outlast pruning and a lost disk, and take no reading.
Undoing the last checksum would need all five batches, and clients retry one at a time. Keeping the ends for all names would take 800 MB at the limit.

## Test

`test_the_last_five_batches_are_known_after_both_ends_have_pruned_them` in `tests/test_kafka_producers.py`.

## Cost

A change of format 5, and up to 200 bytes of each checkpoint for each Kafka producer. A producer that was started before the upgrade has the bug until it is restarted.
