# A revoked Kafka connection stayed open

**Found by** an independent test of the Kafka front end.

## How it showed

An idle connection that had fetched outlasted the reload.

## Cause

The socket and its connection in memory shared one waker.

## Fix

Each connection has its own.

## Test

`a_withdrawn_pass_wakes_each_of_its_connections` in `crates/endpoint/src/access/tests.rs`.

## Cost

One small allocation for each connection.
