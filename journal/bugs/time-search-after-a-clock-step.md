# A search by time skipped records after the sender's clock had stepped back

**Found by** a reading of the code.

## How it showed

One record was accepted an hour ahead, and four after the clock was put right. A search for a time between found none.

## Cause

The search bisected, which needs times that never fall.

## Fix

The search reads the log in order, and passes over each stretch whose latest time is known to be earlier. A thread at each receiver that serves Kafka follows the log, and keeps
those times for up to 2,048 stretches. Each ends with a mark, so one of a history that was rolled back is dropped. It is only a cache: what it lacks is read.
Lost records are passed over if a record of an earlier time follows them, and otherwise the search fails.

| option | why not |
|---|---|
| never stamp below the last record | a clock that once ran ahead would falsify every later time |
| a running maximum in each batch, or the steps in the checkpoint | it changes the wire, and does nothing for logs that exist |
| each file's latest time in its name | the same for old logs |

## Test

`tests/test_kafka_times.py`.

## Cost

Such a receiver reads and hashes each batch once more, from the page cache. After the upgrade it reads its whole log once, with half of one thread's time, and searches are slow until then.
A search reads one stretch: 8,192 records, or about a thousandth of a long log.
