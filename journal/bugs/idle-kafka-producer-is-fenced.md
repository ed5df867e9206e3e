# Other programs' names displaced an idle Kafka producer

**Found by** an independent test of the producers.

## How it showed

After 263,000 runs of `scree send`, a Kafka producer that had been idle got PRODUCER_FENCED for all its records.

## Cause

Its name was forgotten like any dated one, and it cannot choose an undated one.

## Fix

Kafka's names are counted and forgotten apart, so only other Kafka producers displace them. That stays a stated limit. Kafka's own answer, UNKNOWN_PRODUCER_ID, has Java renumber
even a retry, which would duplicate it. Names that are never forgotten would stop all producers after 48 days of one `kcat` a second.

## Test

`only_its_own_kind_displaces_a_retrying_name_and_its_requests` in `crates/stream/src/producers.rs`.

## Cost

Up to 262,144 more names in memory.
